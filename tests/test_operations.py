"""The procedures of docs/operation.md, under load. `--full-size` also checks the deadline."""

import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from chain import MIB, Chain, Scale
from relay import (
    Network,
    Relay,
    allocate_address,
    build_schedule,
    run_command,
    wait_until,
    write_roster,
)

StartChain = Callable[[list[Relay]], Chain]
LINK_MBIT = 1000
# TCP payload per Ethernet frame at an MTU of 1,500.
LINK_PAYLOAD_FRACTION = 1448 / 1514


def schedule_turn(network: Network, chain: Chain, relay: Relay, producer: str) -> int:
    """Schedule the key `producer`, held by `relay`, from a few blocks ahead. Return that height."""
    # However long the calls take, the turn must not begin before they end.
    with chain.hold_height() as height:
        first_height = height + max(3, round(2 / chain.scale.block_interval_s))
        for node in network.relays:
            node.call("PUT", "/v1/schedule", build_schedule(producer, first_height, first_height))
        chain.turns = {**chain.turns, first_height: (relay, producer)}
    return first_height


def restart_relay(chain: Chain, relay: Relay) -> None:
    chain.remove_validator(relay)
    relay.stop()
    chain.wait_for_blocks(1)
    relay.start()
    chain.add_validator(relay)
    relay.wait_until_ready()


def apply_roster(relays: list[Relay], roster_file: Path) -> None:
    for relay in relays:
        relay.run_cli("roster", "apply", roster_file)


def is_connected(relay: Relay, identity: str) -> bool:
    peers = relay.get_json("/v1/peers")
    return any(peer["identity"] == identity and peer["connected"] for peer in peers)


def measure_data_bytes(relay: Relay) -> int:
    # du reports a file that is evicted during its scan as an error, and still prints the total.
    command = "du --summarize --block-size=1 data 2>/dev/null | cut -f 1"
    return int(run_command("sh", "-c", command, cwd=relay.directory))


def test_rolling_restart_delays_no_other_node(
    network: Network, scale: Scale, start_chain: StartChain
) -> None:
    first_producer, *others = relays = network.add_relays(scale.node_count)
    chain = start_chain(relays)
    for relay in others:
        restart_relay(chain, relay)
    chain.wait_for_height(schedule_turn(network, chain, others[0], others[0].producer) + 2)
    restart_relay(chain, first_producer)
    chain.wait_for_blocks(2)
    chain.stop_and_check()


def test_roster_change_adds_and_removes_nodes_without_restart(
    network: Network, scale: Scale, start_chain: StartChain
) -> None:
    *staying, leaving = relays = network.add_relays(scale.node_count)
    chain = start_chain(relays)
    chain.wait_for_blocks(2)

    joining = network.add_relay()
    members = [*staying, joining]
    roster_file = network.directory / "next-roster.toml"
    effective_height = chain.height + 4
    write_roster(roster_file, members, version=2, effective_height=effective_height)
    apply_roster(relays, roster_file)
    joining.settings["network.roster_file"] = str(roster_file)
    joining.start()
    joining.call("PUT", "/v1/schedule", build_schedule(staying[0].producer))
    chain.add_validator(joining)
    joining.wait_until_ready()
    chain.wait_for_height(effective_height)
    chain.remove_validator(leaving)

    # The previous roster is still admitted, so one more version revokes the identity.
    write_roster(roster_file, members, version=3, effective_height=chain.height + 2)
    apply_roster(members, roster_file)
    wait_until(
        lambda: not any(is_connected(relay, leaving.identity) for relay in members),
        "the removed node is disconnected",
    )

    # This relay's roster_file still has version 1.
    restart_relay(chain, staying[-1])
    assert staying[-1].get_json("/v1/roster")["version"] == 3
    chain.wait_for_blocks(2)
    chain.stop_and_check()


def test_join_and_address_change_need_no_step_at_other_nodes(
    network: Network, scale: Scale, start_chain: StartChain
) -> None:
    first, *_, moving = relays = network.add_relays(scale.node_count)
    authorities = {
        "network.roster_authorities": [first.run_cli("key", "generate", "authority.key")]
    }
    for relay in relays:
        relay.settings.update(authorities)
    chain = start_chain(relays)
    chain.wait_for_blocks(2)

    joining = network.add_relay()
    write_roster(first.directory / "next.toml", network.relays, 2, chain.height + 4)
    options = ["--key", "authority.key", "--chain-id", "test", "--output", "signed.toml"]
    first.run_cli("roster", "sign", "next.toml", *options)
    first.run_cli("roster", "apply", "signed.toml")
    # Its roster_file has version 1, which omits it.
    joining.settings.update(authorities)
    joining.start()
    joining.call("PUT", "/v1/schedule", build_schedule(first.producer))
    joining.wait_until_ready()
    chain.add_validator(joining)
    wait_until(
        lambda: all(relay.get_json("/v1/roster")["version"] == 2 for relay in network.relays),
        "every node has roster version 2",
    )

    address = allocate_address()
    moving.settings["network.listen_address"] = address
    moving.settings["network.advertised_address"] = address
    restart_relay(chain, moving)
    chain.wait_for_blocks(6)
    chain.stop_and_check()


def test_key_rotation_restarts_only_the_rotating_node(
    network: Network, scale: Scale, start_chain: StartChain
) -> None:
    *others, rotating = relays = network.add_relays(scale.node_count)
    chain = start_chain(relays)
    chain.wait_for_blocks(2)

    rotating.identity = rotating.run_cli("key", "generate", "identity-2.key")
    new_producer = rotating.run_cli("key", "generate", "producer-2.key")
    rotating.settings["identity_key_file"] = "identity-2.key"
    rotating.settings["producer_key_files"] = ["producer.key", "producer-2.key"]
    write_roster(network.roster_file, relays, version=2, effective_height=chain.height + 3)
    apply_roster(relays, network.roster_file)
    restart_relay(chain, rotating)
    wait_until(lambda: is_connected(others[0], rotating.identity), "the new identity is connected")

    for producer in (rotating.producer, new_producer):
        chain.wait_for_height(schedule_turn(network, chain, rotating, producer) + 2)
    chain.stop_and_check()


def test_stalled_finality_and_dead_validator_do_not_fill_the_disk(
    network: Network, scale: Scale, start_chain: StartChain
) -> None:
    # No validator reports finality, and the last relay's validator never posts a header.
    relays = network.add_relays(4)
    for relay in relays:
        relay.settings["storage.disk_cache_mib"] = scale.disk_cache_mib
    chain = start_chain(relays[:-1])
    cache_bytes = scale.disk_cache_mib * MIB
    limits = [cache_bytes] * len(relays)
    peaks = [0] * len(relays)
    while chain.height < scale.stalled_block_count:
        chain.wait_for_blocks(1)
        peaks = list(map(max, peaks, map(measure_data_bytes, relays)))
    # A producer's own witnesses that are not final are kept beyond the cache's limit.
    limits[0] = (chain.height + 1) * max(scale.witness_lens)
    print(f"\nlargest data directories in MiB: {[peak // MIB for peak in peaks]}")
    chain.stop_and_check()
    for peak, limit in zip(peaks, limits, strict=True):
        # Beyond the limit: the witness that is being written, and the commitment store.
        assert cache_bytes / 2 < peak <= limit + max(scale.witness_lens) + 8 * MIB
    chain.read_witness(relays[-1], chain.height)


def test_host_names_and_ipv6_addresses_work(network: Network, start_chain: StartChain) -> None:
    relays = [network.add_relay(host, host) for host in ("[::1]", "localhost", "127.0.0.1")]
    chain = start_chain(relays)
    for relay in relays:
        assert relay.identity in relay.run_cli("status")
    wait_until(
        lambda: all(is_connected(a, b.identity) for a in relays for b in relays if a is not b),
        "all nodes are connected",
    )
    chain.wait_for_blocks(4)
    chain.stop_and_check()


@pytest.fixture
def returning_relay(network: Network, scale: Scale) -> Iterator[Relay]:
    """The last of three relays. At full size it is behind a capped link, which needs root."""
    if not scale.is_full_size:
        yield network.add_relays(3)[-1]
        return
    namespace = f"wr{os.getpid()}"
    run_command("ip", "netns", "add", namespace)
    try:
        # Link 0 carries the peers' traffic and is capped each way. Link 1 carries the API.
        for link in (0, 1):
            outer, inner = f"{namespace}o{link}", f"{namespace}i{link}"
            run_command(*f"ip link add {outer} type veth peer {inner} netns {namespace}".split())
            for option, device, host in (("", outer, 1), (f"-n {namespace}", inner, 2)):
                commands = [
                    f"ip {option} address add 10.213.{link}.{host}/30 dev {device}",
                    f"ip {option} link set {device} up",
                ]
                if link == 0:
                    cap = f"tbf rate {LINK_MBIT}mbit burst 512kb latency 20ms"
                    commands.append(f"tc {option} qdisc add dev {device} root {cap}")
                for command in commands:
                    run_command(*command.split())
        for _ in range(2):
            network.add_relay("10.213.0.1")
        relay = network.add_relay("10.213.0.2", "10.213.1.2")
        relay.command_prefix = ("ip", "netns", "exec", namespace)
        yield relay
    finally:
        run_command("ip", "netns", "delete", namespace)


def test_returning_validator_fetches_missed_blocks_beside_live_ones(
    network: Network, scale: Scale, returning_relay: Relay, start_chain: StartChain
) -> None:
    # Reduces the test's disk space. The validator reads each witness long before it is evicted.
    returning_relay.settings["storage.disk_cache_mib"] = 4 * scale.disk_cache_mib
    for relay in network.relays:
        # Most missed witnesses have left memory, and come from the peers' disks.
        relay.settings["storage.memory_cache_mib"] = scale.memory_cache_mib
    chain = start_chain(network.relays)
    chain.wait_for_blocks(2)
    chain.remove_validator(returning_relay)
    returning_relay.kill()
    missed_heights = range(chain.height + 1, chain.height + 1 + scale.outage_block_count)
    chain.wait_for_height(missed_heights[-1])

    returning_relay.start()
    chain.add_validator(returning_relay)
    returning_relay.wait_until_ready()
    start_time = time.monotonic()
    # The validator requests the next witness while it reads the current one.
    with ThreadPoolExecutor(max_workers=2) as executor:
        list(
            executor.map(lambda height: chain.read_witness(returning_relay, height), missed_heights)
        )
    duration_s = time.monotonic() - start_time

    fetch_mbit = sum(len(chain.get_witness(h)) for h in missed_heights) * 8e-6 / duration_s
    live_mbit = sum(scale.witness_lens) / len(scale.witness_lens) * 8e-6 / scale.block_interval_s
    spare_fraction = fetch_mbit / (LINK_MBIT * LINK_PAYLOAD_FRACTION - live_mbit)
    print(
        f"\nfetched in {duration_s:.1f} s: {fetch_mbit:.0f} Mbit/s, {spare_fraction:.0%} of the spare rate"
    )
    chain.stop_and_check()
    if scale.is_full_size:
        assert spare_fraction >= 0.7
