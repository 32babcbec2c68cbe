"""A rolling upgrade from `--previous-binary`, under load. `.ci/run upgrade` builds that binary."""

import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from chain import Chain, Scale
from relay import (
    RELEASE_DIRECTORY,
    TIMEOUT_S,
    Network,
    Relay,
    allocate_address,
    build_schedule,
    format_block,
    format_toml,
    run_command,
    wait_until,
    write_roster,
)

NEW_BINARY = RELEASE_DIRECTORY / "witness-relay"


def get_release(binary: Path) -> str:
    """Return the version and the commit of `binary`."""
    return run_command(binary, "--version").removeprefix("witness-relay ")


class Signer:
    """A separate signer's directory, and its process while it runs."""

    def __init__(self, directory: Path, binary: Path, relay: Relay) -> None:
        self.directory = directory
        self.binary = binary
        self.process: subprocess.Popen[bytes] | None = None
        directory.mkdir()
        identity, relay.producer = (
            run_command(binary, "key", "generate", name, cwd=directory)
            for name in ("signer.key", "producer.key")
        )
        address = allocate_address()
        settings: dict[str, object] = {
            "chain_id": "test",
            "listen_address": address,
            "identity_key_file": "signer.key",
            "producer_key_files": ["producer.key"],
            "relays": [relay.identity],
        }
        (directory / "signer.toml").write_text(format_toml(settings))
        relay.settings["producer_key_files"] = []
        relay.settings["signer.address"] = f"{identity}@{address}"
        relay.settings["signer.producers"] = [relay.producer]

    def start(self) -> None:
        with (self.directory / "signer.log").open("ab") as log:
            command = [str(self.binary), "signer", "run", "--config", "signer.toml"]
            self.process = subprocess.Popen(command, cwd=self.directory, stderr=log)

    def stop(self) -> None:
        assert self.process is not None
        self.process.terminate()
        assert self.process.wait(TIMEOUT_S) == 0, (self.directory / "signer.log").read_text()


class Deployment:
    """Public validators, and a private one with two sentries and a separate signer.

    The first public validator and the private one produce. The sentries have no validator.
    """

    def __init__(self, network: Network, scale: Scale) -> None:
        self.network = network
        self.public = network.add_relays(scale.node_count - 1)
        self.sentries = network.add_relays(2)
        write_roster(network.roster_file, network.relays, version=1, effective_height=0)
        self.private = private = network.add_relay()
        self.validators = [*self.public, private]
        self.signer = Signer(network.directory / "signer", network.binary, private)
        del private.settings["network.roster_file"], private.settings["network.listen_address"]
        private.settings["network.peers"] = [f"{it.identity}@{it.address}" for it in self.sentries]
        for relay in network.relays:
            relay.settings["storage.disk_cache_mib"] = 4 * scale.disk_cache_mib
        for sentry in self.sentries:
            sentry.settings["network.private_peers"] = [private.identity]
            sentry.settings["network.trusted_peers"] = [private.identity]

    def start(self) -> None:
        self.signer.start()
        for relay in self.network.relays:
            relay.start()
        for relay in self.validators:
            relay.call("PUT", "/v1/schedule", build_schedule(self.public[0].producer))
        for relay in self.network.relays:
            relay.wait_until_ready()

    def run_turn(self, chain: Chain, producer: Relay) -> None:
        """Give `producer` the next heights, and wait for three blocks. Keep two turns open."""
        with chain.hold_height() as height:
            first_height = height + max(3, round(2 / chain.scale.block_interval_s))
            schedule = build_schedule(producer.producer, first_height, first_height)
            for relay in self.validators:
                relay.call("PUT", "/v1/schedule", schedule)
            chain.turns = {**chain.turns, first_height: (producer, producer.producer)}
        chain.wait_for_height(first_height + 2)
        final_height = max(it for it in chain.turns if it < first_height) - 1
        for read in [it for it in chain.reads if it.height <= final_height]:
            read.latency_s.result()
        for relay in self.validators:
            relay.call("PUT", "/v1/finalized", {"height": final_height})

    def upgrade_process(self, chain: Chain, process: Relay | Signer) -> None:
        """Restart `process` with the new binary, outside its turn, as docs/operation.md says."""
        idle, producing = self.public[0], self.private
        if process in (self.private, self.signer):
            idle, producing = producing, idle
        self.run_turn(chain, idle)
        self.run_turn(chain, producing)
        first_missed_height = chain.height
        if isinstance(process, Relay) and process in self.validators:
            chain.remove_validator(process)
        process.stop()
        process.binary = NEW_BINARY
        chain.wait_for_blocks(1)
        process.start()
        if isinstance(process, Relay):
            if process in self.validators:
                chain.add_validator(process)
            process.wait_until_ready()
        assert_signs_only_new_blocks(chain, idle)
        for height in range(first_missed_height, chain.height + 1):
            for relay in self.validators:
                chain.read_witness(relay, height)


def assert_signs_only_new_blocks(chain: Chain, producer: Relay) -> None:
    """At the last height of its turn, `producer` signs a sibling, and no second witness."""
    height = max(it for it in range(1, chain.height) if chain.get_turn(it)[0] is producer)
    query = f"?timeout_ms={TIMEOUT_S * 1000}"

    def publish_sibling() -> bool:
        response = producer.send_request("PUT", f"/v1/witnesses/{height}/{'f' * 64}{query}", b"1")
        is_signed = response.status == 200
        assert is_signed or response.parse_json()["code"] == "signer_unavailable", response.body
        return is_signed

    wait_until(publish_sibling, "the relay has reached its signer")
    path = f"/v1/witnesses/{format_block(height)}{query}"
    assert producer.send_request("PUT", path, b"other").parse_json()["code"] == "witness_conflict"
    producer.call("PUT", path, chain.get_witness(height))


@pytest.fixture
def deployment(
    network: Network, scale: Scale, request: pytest.FixtureRequest
) -> Iterator[Deployment]:
    network.binary = request.config.getoption("--previous-binary").resolve()
    assert get_release(network.binary) != get_release(NEW_BINARY)
    deployment = Deployment(network, scale)
    yield deployment
    if deployment.signer.process is not None:
        deployment.signer.process.kill()
        deployment.signer.process.wait()


@pytest.mark.parametrize("is_reversed", [False, True], ids=["signer_first", "signer_last"])
def test_rolling_upgrade_loses_no_block(
    deployment: Deployment, scale: Scale, is_reversed: bool
) -> None:
    relays = deployment.network.relays
    deployment.start()
    chain = Chain(scale, deployment.public[0], deployment.validators)
    processes: list[Relay | Signer] = [deployment.signer, *deployment.sentries, deployment.private]
    processes += deployment.public
    try:
        for process in reversed(processes) if is_reversed else processes:
            deployment.upgrade_process(chain, process)
        for producer in (deployment.public[0], deployment.private):
            deployment.run_turn(chain, producer)
    finally:
        chain.stop()
    chain.stop_and_check()
    release = get_release(NEW_BINARY)
    for relay in relays:
        status = relay.get_json("/v1/status")
        assert {it["release"] for it in relay.get_json("/v1/peers") if it["release"]} == {release}
        assert (status["counters"]["penalties"], relay.get_json("/v1/evidence")) == (0, [])


def test_network_report_shows_the_previous_release_and_leaves_it_undisturbed(
    network: Network, request: pytest.FixtureRequest
) -> None:
    reporter, previous = network.add_relays(2)
    previous.binary = request.config.getoption("--previous-binary").resolve()
    network.start()
    for _ in range(3):
        report = reporter.run_cli("network", "report")
        assert re.search(rf"{re.escape(get_release(previous.binary))} +1\n", report), report
    status = previous.get_json("/v1/status")
    assert (status["counters"]["penalties"], status["connected_peer_count"]) == (0, 1)
    assert "protocol version" not in (previous.directory / "relay.log").read_text()
