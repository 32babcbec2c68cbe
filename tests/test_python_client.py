"""What is particular to the Python client: memory, timeouts, forks, signals and finalizers."""

import importlib
import io
import math
import sys
import time
from pathlib import Path
from types import ModuleType

import pytest
from driver import Proxy, encode_response
from relay import (
    REPOSITORY,
    TIMEOUT_S,
    Network,
    Response,
    build_header,
    build_schedule,
    format_block,
    run_command,
)


@pytest.fixture
def client(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    monkeypatch.syspath_prepend(Path(__file__).parent.parent / "clients/python")
    return importlib.import_module("witness_relay.client")


def test_read_writes_only_inside_the_callers_buffer(client: ModuleType) -> None:
    pool = bytearray(8)
    assert client.read_witness(io.BytesIO(b"abc"), 3, memoryview(pool)[4:]) == b"abc"
    assert client.read_witness(io.BytesIO(b"longer"), 6, memoryview(pool)[:4]) == b"longer"
    assert pool == b"\0\0\0\0abc\0"


def test_memory_of_a_witness_is_reused_after_a_shorter_one(client: ModuleType) -> None:
    first = client.read_witness(io.BytesIO(b"longer"), 6, None)
    second = client.read_witness(io.BytesIO(b"abc"), 3, first)
    assert client.read_witness(io.BytesIO(b"fifth"), 5, second).obj is first.obj


@pytest.mark.parametrize("timeout_s", [math.inf, 1e300, 0, -1])
def test_any_timeout_reads_a_witness_that_the_relay_has(
    client: ModuleType, network: Network, timeout_s: float
) -> None:
    (relay,) = network.add_relays(1)
    network.start()
    relay.call("PUT", f"/v1/witnesses/{format_block(1)}", b"first")
    header = build_header(1, relay.producer)
    turns = [turn | {"version": 1} for turn in build_schedule(relay.producer)["turns"]]
    proxy = Proxy(relay)

    def delay_witnesses(request: str, response: Response) -> bytes:
        time.sleep(1 if "/v1/witnesses" in request or "/v1/sync" in request else 0)
        return encode_response(response)

    proxy.alter_response = delay_witnesses
    connection = client.Client(proxy.address, relay.token)
    session_type = importlib.import_module("witness_relay").Session
    with session_type(connection, {"epoch": 0, "turns": turns}, [header]) as session:
        session.synchronize()
        witnesses = session.sync_witnesses(1, 1, [header], timeout_s)
        assert [bytes(witness.data) for witness in witnesses] == [b"first"]
        assert session.wait_for_witness(1, header["block_hash"], None, timeout_s).data == b"first"
        assert connection.read_witness(1, header["block_hash"], timeout_s).data == b"first"
    proxy.shutdown()


def test_final_roots_displace_no_unfinalized_one(client: ModuleType) -> None:
    module = importlib.import_module("witness_relay.state")
    state, open_height = module.State(), 500_000
    turns = [turn | {"version": 1} for turn in build_schedule("11" * 32)["turns"]]
    state.merge_view({"epoch": 0, "turns": turns, "finalized_height": open_height - 1}, [])
    for height in (open_height, *range(2 * module.BLOCK_COUNT_MAX)):
        state.set_root((height, "hash"), "producer", "root")
    assert ((open_height, "hash"), "producer") in state.roots
    assert len(state.roots) < module.BLOCK_COUNT_MAX + module.EXCESS_COUNT_MAX


@pytest.mark.parametrize("address", ["relay", "relay:", "relay:port", "relay:65536", "relay:1/v1"])
def test_invalid_address_is_refused(client: ModuleType, address: str) -> None:
    with pytest.raises(ValueError, match="is not HOST:PORT"):
        client.Client(address, "token")


@pytest.mark.parametrize(
    "case",
    [
        "read_after_fork",
        "raise_in_signal_handler",
        "call_in_signal_handler",
        "collect_abandoned_ranges",
        "call_in_a_worker",
        "release_buffers",
        "call_without_new_threads",
    ],
)
def test_in_a_process_of_its_own(network: Network, case: str) -> None:
    [relay] = network.add_relays(1)
    network.start()
    command = [sys.executable, REPOSITORY / "tests/python_client_cases.py", case]
    arguments = [relay.api_address, relay.token, relay.producer]
    environment = {"PYTHONPATH": str(REPOSITORY / "clients/python")}
    assert run_command(*command, *arguments, env=environment, timeout=4 * TIMEOUT_S) == "passed"
