"""Runs the services of the Compose file without a container engine.

Each has its own network namespace, a read-only root with the file's volumes, and the user of the
Dockerfile. The relay is the checkout's: no image is built.
"""

import json
import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import yaml
from relay import RELEASE_DIRECTORY, REPOSITORY, TIMEOUT_S, build_header, run_command, wait_until

COMPOSE_DIRECTORY = REPOSITORY / "packaging/compose"
SERVICES = yaml.safe_load((COMPOSE_DIRECTORY / "compose.yaml").read_text())["services"]
RELAYS = SERVICES["setup"]["command"]
# The last line of each instruction.
IMAGE = dict(
    line.partition(" ")[::2] for line in (REPOSITORY / "Dockerfile").read_text().split("\n")
)
NAMESPACE_PREFIX = f"compose{os.getpid()}-"


def build_command(directory: Path, service: str, *arguments: object) -> list[str]:
    """Return the command that runs `arguments` as if in the container of `service`."""
    user, group = SERVICES[service].get("user", IMAGE["USER"]).split(":")
    _, _, host = SERVICES[service].get("network_mode", "").partition("service:")
    command: list[object] = ["ip", "netns", "exec", NAMESPACE_PREFIX + (host or service), "bwrap"]
    command += ["--unshare-pid", "--die-with-parent", "--proc", "/proc", "--dev", "/dev"]
    for path in ("/usr", "/bin", "/lib", "/lib64"):
        command += ["--ro-bind-try", path, path]
    command += ["--dir", "/etc", "--dir", "/var/lib", "--dir", "/opt"]
    command += ["--ro-bind", directory / "hosts", "/etc/hosts"]
    command += ["--ro-bind", RELEASE_DIRECTORY / "witness-relay", "/opt/witness-relay"]
    for volume in SERVICES[service]["volumes"]:
        name, target, *options = volume.split(":")
        source = (COMPOSE_DIRECTORY if name.startswith(".") else directory) / name
        if not source.exists():
            source.mkdir(mode=0o750)
            os.chown(source, int(user), int(group))
        command += ["--ro-bind" if options == ["ro"] else "--bind", source, target]
    command += ["--remount-ro", "/", "--clearenv", "--setenv", "PATH", "/opt:/usr/bin"]
    command += ["--setenv", *IMAGE["ENV"].split("=")]
    for name, value in SERVICES[service].get("environment", {}).items():
        command += ["--setenv", name, value]
    groups = ",".join([group, *SERVICES[service].get("group_add", [])])
    command += ["setpriv", "--reuid", user, "--regid", group, "--groups", groups, *arguments]
    return [str(argument) for argument in command]


@pytest.fixture
def running_services(tmp_path: Path) -> Iterator[None]:
    """Do what `docker compose up` does. The namespace of `setup` holds the bridge."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    processes: list[subprocess.Popen[bytes]] = []
    bridge = NAMESPACE_PREFIX + "setup"
    commands = [f"netns add {bridge}", f"-n {bridge} link add bridge0 up type bridge"]
    hosts = ""
    for index, service in enumerate(RELAYS, start=1):
        namespace = NAMESPACE_PREFIX + service
        hosts += f"10.0.0.{index} {service}\n"
        commands += [
            f"netns add {namespace}",
            f"-n {bridge} link add {service} up master bridge0 type veth peer eth0 netns {namespace}",
            f"-n {namespace} address add 10.0.0.{index}/24 dev eth0",
            f"-n {namespace} link set eth0 up",
            f"-n {namespace} link set lo up",
        ]
    (tmp_path / "hosts").write_text(hosts)
    try:
        for command in commands:
            run_command("ip", *command.split())
        for service in RELAYS:
            for name, value in SERVICES[service]["sysctls"].items():
                run_command(
                    "ip", "netns", "exec", NAMESPACE_PREFIX + service, "sysctl", f"{name}={value}"
                )
        # Every `up` runs the setup again.
        for _ in range(2):
            run_command(
                *build_command(tmp_path, "setup", *SERVICES["setup"]["entrypoint"], *RELAYS)
            )
        arguments = json.loads(IMAGE["ENTRYPOINT"]) + json.loads(IMAGE["CMD"])
        processes += [
            subprocess.Popen(build_command(tmp_path, name, *arguments)) for name in RELAYS
        ]
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()
        for service in ["setup", *RELAYS]:
            subprocess.run(["ip", "netns", "delete", NAMESPACE_PREFIX + service], check=False)


@pytest.mark.usefixtures("running_services")
def test_compose_network_relays_a_witness_with_read_only_keys(tmp_path: Path) -> None:
    def run_cli(service: str, *arguments: object, stdin: str | None = None) -> str:
        command = build_command(tmp_path, service, "witness-relay", *arguments)
        return run_command(*command, input=stdin)

    health_check = json.loads(IMAGE["HEALTHCHECK"].partition("CMD")[2])
    health_commands = [build_command(tmp_path, service, *health_check) for service in RELAYS]
    wait_until(lambda: not any(map(subprocess.call, health_commands)), "all are healthy")
    assert "key import" in run_cli(RELAYS[0], "config", "check")
    run_cli(RELAYS[0], "key", "import", "--min-height", 0)
    for service in RELAYS:
        # A container cannot change these settings of its host.
        for line in run_cli(service, "config", "check").splitlines():
            host_settings = ("net.core.", "tcp_allowed_congestion_control", "open files")
            assert not line.startswith("warning") or any(it in line for it in host_settings)
        run_cli(service, "schedule", "apply", "/etc/witness-relay/schedule.json")
    wait_until(lambda: json.loads(run_cli(RELAYS[0], "status", "--json"))["ready"], "it is ready")

    block_hash, witness = f"{1:064x}", random.randbytes(1 << 19).hex()
    run_cli(RELAYS[0], "publish", 1, block_hash, "-", stdin=witness)
    producer = run_cli(RELAYS[0], "key", "show", "/etc/witness-relay/producer.key")
    header = json.dumps(build_header(1, producer))
    for service in RELAYS[1:]:
        token = (tmp_path / f"{service}-api/api.token").read_text().strip()
        curl = ["curl", "-sS", "--fail", "-H", f"Authorization: Bearer {token}", "-d", header]
        run_command(*build_command(tmp_path, service, *curl, "127.0.0.1:7401/v1/headers"))
        assert run_cli(service, "get", 1, block_hash, "--timeout-ms", TIMEOUT_S * 1000) == witness

    assert run_cli("reader", "get", 1, block_hash) == witness
    refusal = subprocess.run(
        build_command(tmp_path, "reader", "witness-relay", "force-ready"),
        capture_output=True,
        check=False,
    )
    assert refusal.returncode == 5 and b"read-only" in refusal.stderr
