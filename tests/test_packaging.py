"""Installs the relay outside the checkout in both supported ways, and relays a witness with it."""

import random
import re
import shutil
from pathlib import Path
from subprocess import STDOUT

from relay import (
    RELEASE_DIRECTORY,
    REPOSITORY,
    TIMEOUT_S,
    Network,
    build_header,
    format_block,
    run_command,
)


def check_delivery(network: Network) -> None:
    producer, relay = network.add_relays(2)
    network.start()
    witness = random.randbytes(1 << 20)
    producer.call("PUT", f"/v1/witnesses/{format_block(1)}", witness)
    relay.call("POST", "/v1/headers", build_header(1, producer.producer))
    path = f"/v1/witnesses/{format_block(1)}?timeout_ms={TIMEOUT_S * 1000}"
    assert relay.call("GET", path).body == witness


def test_cargo_installs_the_committed_relay_from_git(network: Network) -> None:
    # Sharing the checkout's build directory would replace the binaries that other tests run.
    build_directory = RELEASE_DIRECTORY.parent / "install"
    # Cargo would reuse the crates that it has built there from another commit.
    shutil.rmtree(build_directory, ignore_errors=True)
    arguments = ["--git", REPOSITORY.as_uri(), "--target-dir", build_directory, "witness-relay"]
    root = network.directory / "root"
    run_command("cargo", "install", "--locked", "--root", root, *arguments)
    network.binary = root / "bin/witness-relay"
    check_delivery(network)


def test_debian_package_holds_a_working_relay_and_a_hardened_unit(network: Network) -> None:
    package = run_command(REPOSITORY / "packaging/build-deb", network.directory)
    assert "libc6" in run_command("dpkg-deb", "--field", package, "Depends")
    root = network.directory / "root"
    run_command("dpkg-deb", "--extract", package, root)
    network.binary = root / "usr/bin/witness-relay"
    check_delivery(network)

    # The exposure is on a scale to 100; an unrestricted service has 96.
    unit = root / "lib/systemd/system/witness-relay.service"
    run_command("systemd-analyze", "security", "--offline=true", "--threshold=20", unit)

    config_file = root / "etc/witness-relay/config.toml"
    config_file.write_text(re.sub("# chain_id", "chain_id", config_file.read_text()))
    config = run_command(network.binary, "config", "show", "--config", config_file)
    assert 'data_directory = "/var/lib/witness-relay/data"' in config


def test_package_upgrade_leaves_the_restart_to_the_operator(tmp_path: Path) -> None:
    # Every absolute path of the script moves into `tmp_path`, and every command is a mock.
    script = (REPOSITORY / "packaging/debian/postinst").read_text()
    script = re.sub(r"(?<=[ =])/(?=lib|run|var)", f"{tmp_path}/", script)
    (tmp_path / "run/systemd/system").mkdir(parents=True)
    for name in ("adduser", "addgroup", "install", "runuser", "systemctl", "deb-systemd-invoke"):
        (tmp_path / name).write_text(f'#!/bin/sh\necho {name} "$@" >>{tmp_path}/calls\n')
        (tmp_path / name).chmod(0o755)
    arguments = ["-c", script, "postinst", "configure", "0.1.0"]
    output = run_command("/bin/sh", *arguments, env={"PATH": str(tmp_path)}, stderr=STDOUT)
    calls = (tmp_path / "calls").read_text()
    assert "systemctl daemon-reload" in calls and "restart" not in calls
    assert "systemctl restart witness-relay" in output
