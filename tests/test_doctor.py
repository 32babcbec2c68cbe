"""`witness-relay doctor` on a host in a network namespace, with one defect at a time."""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from chain import MIB, SMALL_SCALE, Chain
from relay import (
    TIMEOUT_S,
    Network,
    Relay,
    allocate_address,
    build_schedule,
    format_toml,
    run_command,
    wait_until,
    write_roster,
)

NAMESPACE = f"wd{os.getpid()}"
# Link 0 carries the peers' traffic, and link 1 the API.
OUTER_DEVICE, INNER_DEVICE = f"{NAMESPACE}o0", f"{NAMESPACE}i0"
SUBNET = f"10.214.{os.getpid() % 256}"
MEMBER_IP, HOST_IP, HOST_API_IP = f"{SUBNET}.1", f"{SUBNET}.2", f"{SUBNET}.6"
IN_NAMESPACE = ("nsenter", f"--net=/run/netns/{NAMESPACE}")
LINK_MBIT = 50
NETWORK_CHECKS = ("identity", "clock", "address", "large_packets", "downlink", "uplink")
EXIT_CODES = {"fit": 0, "unfit": 6, "incomplete": 7}


def run_commands(*commands: str) -> None:
    for command in commands:
        run_command(*command.split())


def set_link_rates(downlink_mbit: int, uplink_mbit: int, burst: str = "32kb") -> None:
    shaper = f"root tbf burst {burst} latency 20ms rate"
    run_commands(
        f"tc qdisc replace dev {OUTER_DEVICE} {shaper} {downlink_mbit}mbit",
        f"tc -n {NAMESPACE} qdisc replace dev {INNER_DEVICE} {shaper} {uplink_mbit}mbit",
    )


@pytest.fixture
def host(network: Network) -> Iterator[Relay]:
    """The last node of a roster of four. None has been started."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    for _ in range(3):
        network.add_relay(MEMBER_IP)
    host = network.add_relay(HOST_IP, HOST_API_IP)
    host.command_prefix = IN_NAMESPACE
    host.settings |= {"network.uplink_mbit": LINK_MBIT, "producer_key_files": []}
    data_directory = host.directory / "data"
    data_directory.mkdir()
    try:
        # The machine's own disk may be slow while other tests write to it.
        run_command("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", data_directory)
        run_commands(f"ip netns add {NAMESPACE}", f"ip -n {NAMESPACE} link set lo up")
        for link in (0, 1):
            outer, inner = f"{NAMESPACE}o{link}", f"{NAMESPACE}i{link}"
            run_commands(
                f"ip link add {outer} up gso_max_segs 1 type veth peer {inner} netns {NAMESPACE}",
                f"ip address add {SUBNET}.{4 * link + 1}/30 dev {outer}",
                f"ip -n {NAMESPACE} address add {SUBNET}.{4 * link + 2}/30 dev {inner}",
                f"ip -n {NAMESPACE} link set {inner} up",
            )
        set_link_rates(LINK_MBIT, LINK_MBIT)
        yield host
    finally:
        for relay in network.relays:
            relay.kill()
        for command in ("link delete {}o0", "link delete {}o1", "netns delete {}"):
            subprocess.run(["ip", *command.format(NAMESPACE).split()], check=False)
        subprocess.run(["umount", data_directory], check=False)


def start_members(network: Network, listed_count: int = 4) -> None:
    write_roster(network.roster_file, network.relays[:listed_count], 1, effective_height=0)
    for relay in network.relays[:3]:
        relay.start()
        relay.call("PUT", "/v1/schedule", build_schedule(network.relays[0].producer))


def list_connections(relay: Relay) -> dict[str, str]:
    """Return the remote address of each connection, whose port changes with a new dial."""
    peers = relay.get_json("/v1/peers")
    return {peer["identity"]: peer["address"] for peer in peers if peer["connected"]}


class Report:
    def __init__(self, relay: Relay, *arguments: str, prefix: tuple[str, ...] = ()) -> None:
        (relay.directory / "config.toml").write_text(format_toml(relay.settings))
        command = [
            *relay.command_prefix,
            *prefix,
            str(relay.binary),
            "doctor",
            "--json",
            *arguments,
        ]
        process = subprocess.run(
            command, cwd=relay.directory, stdout=subprocess.PIPE, timeout=TIMEOUT_S, check=False
        )
        print(process.stdout.decode())
        self.json: dict[str, Any] = json.loads(process.stdout)
        self.verdict = self.json["verdict"]
        assert process.returncode == EXIT_CODES[self.verdict]

    def list_checks(self, outcome: str) -> set[str]:
        return {it["check"] for it in self.json["findings"] if it["outcome"] == outcome}

    def get_message(self, check: str) -> str:
        return "\n".join(it["message"] for it in self.json["findings"] if it["check"] == check)

    def assert_failed(self, *checks: str) -> None:
        assert (self.verdict, self.list_checks("failed")) == ("unfit", set(checks))

    def assert_fit(self) -> None:
        assert self.verdict == "fit"
        assert self.list_checks("passed") >= {"cpu", "memory", "disk", "members", *NETWORK_CHECKS}


def test_fit_host_passes_once_a_pending_roster_lists_it(network: Network, host: Relay) -> None:
    start_members(network, listed_count=3)
    report = Report(host)
    assert (report.verdict, report.list_checks("skipped")) == ("incomplete", set(NETWORK_CHECKS))
    assert "does not admit this identity" in report.get_message("address")
    assert Report(host, "--strict").verdict == "unfit"

    write_roster(network.roster_file, network.relays, version=2, effective_height=1000)
    for member in network.relays[:3]:
        member.run_cli("roster", "apply", network.roster_file)
    report = Report(host)
    report.assert_fit()
    assert report.json["monthly_traffic"]["upload_bytes"] == pytest.approx(57.6e12, rel=0.001)
    assert list((host.directory / "data").iterdir()) == []


def test_running_relay_keeps_its_connections_and_blocks(network: Network, host: Relay) -> None:
    network.start()
    scale = replace(SMALL_SCALE, block_interval_s=1.5, witness_lens=(MIB,))
    chain = Chain(scale, network.relays[0], network.relays)
    try:
        chain.wait_for_blocks(2)
        wait_until(lambda: len(list_connections(host)) == 3, "the host has all peers")
        connections = [list_connections(relay) for relay in network.relays]
        report = Report(host)
        report.assert_fit()
        # Without the API, the doctor cannot tell whether a measurement would delay a block.
        report = Report(host, "--api-address", allocate_address())
        assert report.list_checks("skipped") == {"disk", "identity", "downlink", "uplink", "relay"}
        assert [list_connections(relay) for relay in network.relays] == connections
    finally:
        chain.stop_and_check()


def test_wrong_port_fails_and_a_forwarded_one_passes(network: Network, host: Relay) -> None:
    start_members(network)
    listen_address = host.settings["network.listen_address"] = allocate_address("0.0.0.0")
    report = Report(host)
    report.assert_failed("address")
    assert f"3 of 3 members cannot dial {host.address}" in report.get_message("address")
    # The listed address is the host's own, so the mistake is also visible without the network.
    warning = report.get_message("configuration")
    assert f"peers dial {host.address}" in warning
    assert warning in run_command(*IN_NAMESPACE, host.binary, "config", "check", cwd=host.directory)
    host.start()
    assert warning in host.get_json("/v1/status")["warnings"]
    wait_until(lambda: warning in (host.directory / "relay.log").read_text(), "the start warns")
    Report(host).assert_failed("address")

    ports = [address.rpartition(":")[2] for address in (host.address, listen_address)]
    rule = "type nat hook prerouting priority 0; tcp dport {} redirect to :{};".format(*ports)
    run_command(*IN_NAMESPACE, "nft", f"table ip nat {{ chain forwarding {{ {rule} }}; }}")
    Report(host).assert_fit()


def test_ipv6_address_fails_with_an_ipv4_listener(network: Network, host: Relay) -> None:
    prefix, port = f"fd00:{os.getpid() % 0x10000:x}:", host.address.rpartition(":")[2]
    run_commands(
        f"ip address add {prefix}:1/64 dev {OUTER_DEVICE} nodad",
        f"ip -n {NAMESPACE} address add {prefix}:2/64 dev {INNER_DEVICE} nodad",
    )
    host.address = f"[{prefix}:2]:{port}"
    start_members(network)
    report = Report(host)
    report.assert_failed("address")
    assert f"set it to [::]:{port}" in report.get_message("configuration")
    host.settings["network.listen_address"] = f"[::]:{port}"
    Report(host).assert_fit()


def test_false_link_rate_fails_in_its_direction(network: Network, host: Relay) -> None:
    start_members(network)
    for check, rates in (("downlink", (20, LINK_MBIT)), ("uplink", (LINK_MBIT, 20))):
        # If the burst were counted, 20 Mbit/s would pass as 50.
        set_link_rates(*rates, burst="1mb")
        report = Report(host)
        report.assert_failed(check)
        assert 10 <= int(report.get_message(check).split()[0]) <= 30


def test_slow_link_with_its_declared_rate_passes(network: Network, host: Relay) -> None:
    host.settings["network.uplink_mbit"] = 5
    start_members(network)
    set_link_rates(5, 5)
    assert Report(host).list_checks("passed") >= {"downlink", "uplink"}


def test_slow_link_passes_although_each_round_starts_with_a_burst(
    network: Network, host: Relay
) -> None:
    host.settings["network.uplink_mbit"] = 5
    start_members(network)
    set_link_rates(5, 5, burst="96kb")
    assert Report(host).list_checks("passed") >= {"downlink", "uplink"}


def test_rate_above_that_of_the_members_is_skipped(network: Network, host: Relay) -> None:
    for member in network.relays[:3]:
        member.settings["network.uplink_mbit"] = 10
    start_members(network)
    report = Report(host)
    assert (report.verdict, report.list_checks("skipped")) == ("incomplete", {"downlink", "uplink"})
    assert "can carry only 30 Mbit/s" in report.get_message("uplink")


def test_small_mtu_fails_only_if_large_packets_are_dropped(network: Network, host: Relay) -> None:
    start_members(network)
    route = f"ip -n {NAMESPACE} route {{}} {MEMBER_IP}/32 dev {INNER_DEVICE} advmss 1460"
    run_commands(f"ip -n {NAMESPACE} link set {INNER_DEVICE} mtu 1300", route.format("add"))
    report = Report(host)
    report.assert_failed("large_packets")
    assert report.list_checks("skipped") == {"downlink", "uplink"}
    run_commands(route.format("delete"))
    Report(host).assert_fit()


def test_second_process_is_found_from_both_hosts(network: Network, host: Relay) -> None:
    network.start()
    second = network.add_relay(MEMBER_IP)
    shutil.copy(host.directory / "identity.key", second.directory)
    second.settings["network.uplink_mbit"] = LINK_MBIT
    wait_until(lambda: len(list_connections(host)) == 3, "the host has all peers")
    report = Report(second)
    assert report.list_checks("failed") >= {"identity", "address"}
    assert f"sees it at {HOST_IP}" in report.get_message("identity")
    assert "another process with this identity answers" in report.get_message("address")

    # The members refuse the second process, so only its dials show it.
    second.start()
    report = Report(host)
    report.assert_failed("identity")
    assert f"sees it at {MEMBER_IP}" in report.get_message("identity")
    second.stop()
    Report(host).assert_fit()


def test_wrong_clock_slow_disk_and_missing_members_fail(network: Network, host: Relay) -> None:
    start_members(network)
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    prefix = ("env", f"LD_PRELOAD={library}", "FAKETIME=-60", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    report = Report(host, "--witness-mib=4096", "--block-interval-ms=1", prefix=prefix)
    report.assert_failed("clock", "disk")
    assert "ms behind the median of 3 members" in report.get_message("clock")

    for member in network.relays[:3]:
        member.stop()
    run_command("mount", "-o", "remount,size=64m", host.directory / "data")
    report = Report(host)
    report.assert_failed("members")
    assert report.list_checks("skipped") == {"disk", *NETWORK_CHECKS}


def test_pending_roster_changes_neither_members_nor_admission(network: Network) -> None:
    members = network.add_relays(2)
    network.start()
    joining = network.add_relays(4)
    path = network.directory / "pending.toml"
    write_roster(path, [members[1], *joining], version=2, effective_height=900)
    for member in members:
        member.run_cli("roster", "apply", path)
        assert "reaches 1 of 1 member," in Report(member).get_message("members")
    warnings = str(members[0].get_json("/v1/status")["warnings"])
    assert "until height 900 is final" in warnings and "no peer admits it" not in warnings


def test_roster_file_that_has_taken_effect_replaces_the_stored_members(network: Network) -> None:
    node, *_ = network.add_relays(3)
    network.start()
    node.stop()
    write_roster(network.roster_file, network.relays[:2], version=2, effective_height=0)
    assert "reaches 1 of 1 member," in Report(node).get_message("members")


def test_listed_host_that_most_members_refuse_is_unfit(network: Network) -> None:
    node, *members = network.add_relays(4)
    network.start()
    for member in members[:2]:
        member.run_cli("peers", "ban", node.identity)
    report = Report(node)
    assert "members" in report.list_checks("failed") and "2 refuse it" in report.get_message(
        "members"
    )


def test_private_node_contacts_only_its_sentry(network: Network, host: Relay) -> None:
    sentry = network.relays[0]
    sentry.settings["network.private_peers"] = [host.identity]
    start_members(network, listed_count=3)
    del host.settings["network.listen_address"]
    host.settings["network.peers"] = [f"{sentry.identity}@{sentry.address}"]
    report = Report(host)
    assert (report.verdict, report.list_checks("not_applicable")) == ("fit", {"address", "relay"})
    assert "reaches 1 of 1 member," in report.get_message("members")


@pytest.mark.parametrize(
    ("file_system", "files"),
    [
        ("cgroup2", {"cpu.max": "150000 100000", "memory.max": 300 * MIB}),
        ("cgroup2", {"cpu.max": "75000 50000", "memory.max": "max", "memory.high": 300 * MIB}),
        (
            "cgroup",
            {
                "cpu.cfs_quota_us": 150000,
                "cpu.cfs_period_us": 100000,
                "memory.limit_in_bytes": 300 * MIB,
            },
        ),
    ],
)
def test_cgroup_limits_fail(host: Relay, file_system: str, files: dict[str, object]) -> None:
    """The limits are files that hide the root cgroup, in a private mount namespace."""
    mounts = [line.split() for line in Path("/proc/mounts").read_text().splitlines()]
    paths = [mount[1] for mount in mounts if mount[2] == file_system]
    if not paths:
        pytest.skip(f"this machine has no {file_system} file system")
    limits = host.directory / "limits"
    limits.mkdir()
    for name, value in files.items():
        (limits / name).write_text(f"{value}\n")
    script = "".join(f"mount --bind {limits} {path} && " for path in paths) + 'exec "$@"'
    host.command_prefix = ("unshare", "--mount", "sh", "-c", script, "sh")
    host.settings = {key: it for key, it in host.settings.items() if not key.startswith("network")}
    host.settings |= {"api.listen_address": allocate_address(), "network.standalone": True}
    report = Report(host)
    report.assert_failed("cpu", "memory")
    assert "quota of 1.50 cores" in report.get_message("cpu")
    assert "limit is 300 MiB" in report.get_message("memory")
    output = run_command(*host.command_prefix, host.binary, "config", "check", cwd=host.directory)
    assert report.get_message("cpu") in output and report.get_message("memory") in output

    host.settings["storage.memory_cache_mib"] = 32
    report = Report(host, prefix=("taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))))
    report.assert_failed("cpu")
    assert "only 1 core" in report.get_message("cpu")


def test_kernel_settings_and_hidden_cgroups_are_reported(host: Relay) -> None:
    del host.settings["network.roster_file"]
    # Unlike nsenter, this mounts a new /sys.
    host.command_prefix = ("ip", "netns", "exec", NAMESPACE)
    assert Report(host).list_checks("skipped") >= {"cpu", "memory"}
    for value in (1, 0):
        run_command(*IN_NAMESPACE, "sysctl", f"net.ipv4.tcp_slow_start_after_idle={value}")
        assert ("slow_start_after_idle=0" in Report(host).get_message("kernel")) == bool(value)
