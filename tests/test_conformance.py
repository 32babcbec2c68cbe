"""What the sessions of all three clients must do, against real relays. driver.py has the protocol."""

import json
import random
import shutil
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from driver import LANGUAGES, Driver, Json, Proxy, encode_response
from relay import (
    TIMEOUT_S,
    Network,
    Relay,
    Response,
    build_header,
    format_block,
    run_command,
    wait_until,
    write_roster,
)

# For a call that is expected to fail. On a slow machine it is repeated.
SHORT_TIMEOUT_S = 0.3
Connect = Callable[..., Driver]


@pytest.fixture(params=LANGUAGES)
def connect(request: pytest.FixtureRequest, network: Network) -> Iterator[Connect]:
    """Return a function that starts a session. By default, the first relay produces every block."""
    drivers: list[Driver] = []

    def start_driver(relay: Relay, address: str = "", view: Json | None = None) -> Driver:
        driver = Driver(request.param, address or relay.api_address, relay.token, network.directory)
        drivers.append(driver)
        driver.call("put_chain", view=view or build_view(network.relays[0]))
        return driver

    yield start_driver
    statuses = [driver.process.poll() for driver in drivers]
    for driver in drivers:
        driver.process.kill()
        driver.process.wait()
    assert all(status is None for status in statuses), "a driver has crashed, or found a data race"


def build_view(producer: Relay, epoch: int = 0, **turn_fields: int) -> Json:
    turn = {"first_height": 1, "last_height": 1_000_000, "producer": producer.producer}
    return {"epoch": epoch, "turns": [turn | {"version": 1} | turn_fields]}


def start_network(network: Network, relay_count: int) -> list[Relay]:
    relays = network.add_relays(relay_count)
    network.start()
    return relays


def publish_witness(producer: Relay, height: int, witness_len: int = 200_000) -> bytes:
    witness = random.randbytes(witness_len)
    producer.call("PUT", f"/v1/witnesses/{format_block(height)}", witness)
    return witness


def read_witness(session: Driver, header: Json) -> Json:
    session.call("post_headers", headers=[header])
    return session.call("read", **header)


def start_empty(relay: Relay) -> None:
    shutil.rmtree(relay.directory / "data")
    relay.start()


def get_error(result: Json) -> tuple[str | None, bool]:
    assert "error" in result, "the call has succeeded"
    return result.get("code") or None, result["retryable"]


def wait_for_state(session: Driver, header: Json, state: str) -> None:
    def has_state() -> bool:
        result = session.try_call("read", SHORT_TIMEOUT_S, **header)
        assert get_error(result)[1], result
        return result.get("state") == state

    wait_until(has_state, f"a read times out in the state {state}")


def test_publishes_and_reads_the_same_bytes(network: Network, connect: Connect) -> None:
    producer, relay = start_network(network, 2)
    publisher, reader = connect(producer), connect(relay)
    # A client reuses its memory, so shorter witnesses follow longer ones.
    for height, witness_len in enumerate([65_537, 1, (9 << 20) + 1, 65_536, 1000], start=1):
        header, witness = build_header(height, producer.producer), random.randbytes(witness_len)
        published = publisher.call("publish", **header, witness=witness)
        (network.directory / "expected").write_bytes(witness)
        root = run_command("b3sum", "--no-names", network.directory / "expected")
        assert (published["witness_root"], published["producer"]) == (root, producer.producer)
        notation = {key: f"0x{header[key].upper()}" for key in ("block_hash", "producer")}
        result = read_witness(reader, header | notation)
        assert (result["witness"], result["witness_root"]) == (witness, root)
        verdict = "invalid" if height == 2 else "error" if height == 3 else "valid"
        reader.call("post_verdict", **header, witness_root=root, result=verdict)
        reader.call("put_finalized", height=height)
    assert [item["commitment"]["height"] for item in relay.get_json("/v1/evidence")] == [2]
    assert relay.get_json("/v1/chain")["finalized_height"] == 5


@pytest.mark.parametrize("is_wiped", [False, True])
def test_concurrent_calls_survive_restarts(
    network: Network, connect: Connect, is_wiped: bool
) -> None:
    producer, relay, _ = start_network(network, 3)
    publisher, reader = connect(producer), connect(relay)
    headers = [build_header(height, producer.producer) for height in range(1, 9)]
    witnesses = [random.randbytes(300_000 + index) for index in range(len(headers))]
    reader.call("post_headers", headers=headers)
    reads = [reader.start_call("read", **header) for header in headers]
    relay.kill()
    start_empty(relay) if is_wiped else relay.start()
    producer.kill()
    publishes = [
        publisher.start_call("publish", **header, witness=witness)
        for header, witness in zip(headers, witnesses, strict=True)
    ]
    start_empty(producer) if is_wiped else producer.start()
    assert [publish.result().get("error") for publish in publishes] == [None] * len(headers)
    assert [read.result().get("witness") for read in reads] == witnesses


def test_updates_from_an_outage_reach_an_empty_relay(network: Network, connect: Connect) -> None:
    producer, relay = start_network(network, 2)
    session, header = connect(relay), build_header(1, producer.producer)
    roster = relay.get_json("/v1/roster") | {"version": 2}
    session.call("put_roster", roster=roster)
    publish_witness(producer, 1)
    root = read_witness(session, header)["witness_root"]
    relay.kill()
    updates: list[tuple[str, Json]] = [
        ("post_verdict", header | {"witness_root": root, "result": "invalid"}),
        ("put_finalized", {"height": 2000}),
        ("post_headers", {"headers": [build_header(2001, producer.producer)]}),
    ]
    for call, fields in updates:
        assert get_error(session.try_call(call, 0.05, **fields)) == (None, True)
    start_empty(relay)
    session.call("synchronize")
    # A relay that had got the finality first would not have fetched the commitment.
    assert [item["kind"] for item in relay.get_json("/v1/evidence")] == ["invalid_witness"]
    expected_view = build_view(producer) | {"finalized_height": 2000, "roster_version": 2}
    assert relay.get_json("/v1/chain") == expected_view
    assert relay.get_json("/v1/roster") == roster
    assert relay.get_json("/v1/status")["header_height"] == 2001


@pytest.mark.parametrize("connect", ["go", "python"], indirect=True)
def test_idle_session_gives_its_view_to_an_empty_relay(network: Network, connect: Connect) -> None:
    """The Rust session does this while `follow_events` is polled."""
    [relay] = start_network(network, 1)
    connect(relay)
    relay.kill()
    start_empty(relay)
    relay.wait_until_ready()


def test_failover_replaces_the_signer_and_the_witness(network: Network, connect: Connect) -> None:
    producer, successor, relay = start_network(network, 3)
    sessions = [connect(it) for it in network.relays]
    replaced_witness = publish_witness(producer, 1)
    result = read_witness(sessions[2], build_header(1, producer.producer))
    assert result["witness"] == replaced_witness
    for session in sessions:
        session.call("put_chain", view=build_view(successor, version=2, last_height=10))
    wait_for_state(sessions[2], build_header(1, producer.producer), "descheduled")

    # The relay of the replaced key forgets the failover, and still signs nothing.
    producer.kill()
    start_empty(producer)
    result = sessions[0].try_call("publish", **build_header(2, ""), witness=b"late")
    assert get_error(result) == ("not_scheduled", False)
    # Nor does it sign by a schedule that its validator does not have.
    producer.call("PUT", "/v1/chain", build_view(producer, version=3, first_height=5))
    result = sessions[0].try_call("publish", **build_header(5, ""), witness=b"unknown turn")
    assert get_error(result) == ("not_scheduled", False)

    header, witness = build_header(1, successor.producer), random.randbytes(1000)
    assert sessions[1].call("publish", **header, witness=witness)["producer"] == successor.producer
    assert read_witness(sessions[2], header)["witness"] == witness
    assert relay.get_json("/v1/evidence") == []


def test_rollback_in_an_outage_ends_the_abandoned_branch(
    network: Network, connect: Connect
) -> None:
    producer, relay = start_network(network, 2)
    publisher, reader, stale_reader = connect(producer), connect(relay), connect(relay)
    publish_witness(producer, 2)
    read_witness(reader, build_header(2, producer.producer))
    for session in (publisher, reader):
        session.call("put_chain", view=build_view(relay, version=2, first_height=3))
        session.call("put_finalized", height=2)
    abandoned_header = build_header(3, relay.producer)
    reader.call("post_headers", headers=[abandoned_header])
    pending_read = reader.start_call("read", **abandoned_header)
    wait_for_state(reader, abandoned_header, "awaiting_commitment")
    relay.kill()

    view = build_view(producer, epoch=1) | {"finalized_height": 1}
    publisher.call("put_chain", view=view)
    assert get_error(reader.try_call("put_chain", 0.05, view=view)) == (None, True)
    assert get_error(pending_read.result(TIMEOUT_S)) == ("stale_epoch", False)
    relay.start()
    reader.call("synchronize")
    assert relay.get_json("/v1/chain") == view | {"roster_version": 1}
    assert relay.get_json("/v1/status")["header_height"] != 3

    header = build_header(2, producer.producer) | {"block_hash": "bb" * 32}
    publisher.call("publish", **header, witness=b"new branch")
    assert read_witness(reader, header)["witness"] == b"new branch"
    result = reader.try_call("put_chain", view=build_view(producer))
    assert get_error(result) == ("stale_epoch", False)
    # The first call may fail on a connection to the earlier process.
    results = [stale_reader.try_call("post_headers", headers=[abandoned_header]) for _ in range(2)]
    assert get_error(results[1]) == ("stale_epoch", False)


def test_merges_schedules_as_the_relay_does(network: Network, connect: Connect) -> None:
    relay, reference = start_network(network, 2)
    session, generator = connect(relay), random.Random(1)
    keys = ["11" * 32, "22" * 32, "33" * 20]
    codes = set()
    for index in range(150):
        first_height = generator.randrange(60)
        turn = {
            "first_height": first_height,
            "last_height": max(0, first_height + generator.randrange(-1, 12)),
            "producer": generator.choice(keys),
            "version": generator.randrange(2 + index // 10, 6 + index // 10),
        }
        view = {"epoch": 0, "turns": [turn]}
        expected = reference.send_request("PUT", "/v1/chain", view).parse_json().get("code")
        assert session.try_call("put_chain", view=view).get("code") == expected
        codes.add(expected)
    assert codes == {None, "schedule_conflict", "invalid_request"}
    relay.kill()
    start_empty(relay)
    session.call("synchronize")
    assert relay.get_json("/v1/chain")["turns"] == reference.get_json("/v1/chain")["turns"]


def test_reports_errors_and_stays_usable(network: Network, connect: Connect) -> None:
    [relay] = network.add_relays(1)
    relay.settings["network.max_witness_mib"] = 1
    network.start()
    session, header = connect(relay), build_header(1, relay.producer)
    wait_for_state(session, header, "awaiting_commitment")
    session.call("publish", **header, witness=b"first")
    wait_for_state(session, header, "awaiting_header")
    other_header = build_header(2, relay.producer)
    roster = relay.get_json("/v1/roster")
    failures: list[tuple[str, Json, str]] = [
        ("publish", header | {"witness": b"second"}, "witness_conflict"),
        ("publish", other_header | {"witness": b""}, "empty_witness"),
        ("publish", other_header | {"witness": bytes(30 << 20)}, "witness_too_large"),
        ("put_finalized", {"height": 9_500_000}, "finality_above_schedule"),
        ("put_chain", {"view": {"epoch": 1 << 53, "turns": []}}, "invalid_request"),
        ("put_roster", {"roster": roster | {"deadline_ms": 777}}, "roster_conflict"),
    ]
    for call, fields, code in failures:
        assert get_error(session.try_call(call, **fields)) == (code, False)
    assert read_witness(session, header)["witness"] == b"first"
    session.call("put_finalized", height=2)
    result = session.try_call("read", **other_header)
    assert (get_error(result), result["state"]) == (("witness_not_available", False), "pruned")
    session.call("synchronize")

    relay.token = "wrong"
    with pytest.raises(AssertionError, match="'code': 'unauthorized'"):
        connect(relay)


def start_standby(network: Network, relay: Relay) -> Relay:
    """Start a relay with the key of `relay`, which knows nothing of what that has signed."""
    standby = network.add_relay()
    standby.settings["network.roster_file"] = "roster.toml"
    write_roster(standby.directory / "roster.toml", [standby], version=1, effective_height=0)
    shutil.copy(relay.directory / "producer.key", standby.directory)
    standby.run_cli("key", "import", "--min-height", 0)
    standby.start()
    standby.call("PUT", "/v1/chain", build_view(relay))
    standby.wait_until_ready()
    return standby


def test_standby_signs_no_second_witness(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    standby, proxy = start_standby(network, relay), Proxy(relay)
    session, header = connect(relay, proxy.address), build_header(1, relay.producer)
    root = session.call("publish", **header, witness=b"first")["witness_root"]
    proxy.relay = standby
    result = session.try_call("publish", **header, witness=b"second")
    assert get_error(result) == ("witness_conflict", False)
    path = f"/v1/witnesses/{format_block(1)}?witness_root={root}"
    assert standby.send_request("PUT", path, b"second").parse_json()["signed"]
    assert standby.send_request("GET", f"/v1/commitments/{format_block(1)}").status == 404
    assert session.call("publish", **header, witness=b"first")["witness_root"] == root
    proxy.shutdown()


@pytest.mark.parametrize("is_final", [False, True])
def test_returns_no_second_root_from_a_standby(
    network: Network, connect: Connect, is_final: bool
) -> None:
    """The session has no header of a final block to resend, so it must compare the roots itself."""
    [relay] = start_network(network, 1)
    standby, header = start_standby(network, relay), build_header(1, relay.producer)
    standby.call("POST", "/v1/headers", header)
    publish_witness(standby, 1)
    witness, proxy = publish_witness(relay, 1), Proxy(relay)
    session = connect(relay, proxy.address)
    assert read_witness(session, header)["witness"] == witness
    if is_final:
        session.call("put_finalized", height=1)
    proxy.relay = standby
    assert get_error(session.try_call("read", **header)) == ("witness_conflict", False)
    response = standby.send_request("GET", f"/v1/witnesses/{format_block(1)}")
    assert response.status == (200 if is_final else 409)
    proxy.shutdown()


def remove_length(response: Response) -> bytes:
    del response.headers["Content-Length"]
    return encode_response(response)[:-1]


def test_truncated_response_is_never_a_witness(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    header, witness, proxy = (
        build_header(1, relay.producer),
        publish_witness(relay, 1),
        Proxy(relay),
    )
    session = connect(relay, proxy.address)
    # The client's reused memory now has the bytes that a truncated response lacks.
    assert read_witness(session, header)["witness"] == witness
    faults: list[tuple[Callable[[Response], bytes], bool]] = [
        (lambda it: encode_response(it)[:-1], True),
        (lambda it: encode_response(it)[: -len(witness) // 2], True),
        (lambda it: encode_response(it)[: -len(witness)], True),
        (lambda it: encode_response(it)[: -len(witness) - 30], True),
        (lambda it: encode_response(it)[:20], True),
        (lambda _: b"", True),
        (lambda _: b"HTTP/1.1 502 \r\nContent-Length: 0\r\n\r\n", True),
        (remove_length, False),
    ]
    pending_faults: list[Any] = []

    def alter_response(request: str, response: Response) -> bytes:
        is_faulty = request.startswith("GET /v1/witnesses") and pending_faults
        return bytes((pending_faults.pop() if is_faulty else encode_response)(response))

    proxy.alter_response = alter_response
    for fault, is_retryable in faults:
        pending_faults[:] = [fault] * 1000
        result = session.try_call("read", 0.1 if is_retryable else TIMEOUT_S, **header)
        assert get_error(result) == (None, is_retryable) and "witness" not in result
    pending_faults[:] = [fault for fault, is_retryable in faults if is_retryable]
    assert session.call("read", **header)["witness"] == witness
    assert pending_faults == []
    proxy.shutdown()


def test_range_resumes_after_truncations_and_a_restart(network: Network, connect: Connect) -> None:
    producer, relay = start_network(network, 2)
    witnesses = [publish_witness(producer, height, 100_000 - height) for height in range(1, 7)]
    headers = [build_header(height, producer.producer) for height in range(1, 8)]
    proxy = Proxy(relay)
    session = connect(relay, proxy.address)
    # Each offset is relative to the start of the response's second witness, or to its line.
    offsets: list[tuple[int, bool]] = [(0, True), (10, True), (0, False), (5000, False)]

    def truncate_range(request: str, response: Response) -> bytes:
        if request.startswith("POST /v1/sync") and response.status == 200 and offsets:
            offset, is_in_line = offsets.pop()
            line = response.body.partition(b"\n")[0]
            start = len(line) + 1 + json.loads(line)["witness_len"]
            start = start if is_in_line else response.body.index(b"\n", start) + 1
            # The proxy's response has no length, so it ends like a complete one.
            response.body = response.body[: start + offset]
            if not offsets:
                relay.kill()
                relay.start()
        return encode_response(response)

    proxy.alter_response = truncate_range
    result = session.call("sync", height=1, last_height=6, headers=headers)
    assert result["witness"] == b"".join(witnesses) and offsets == []
    proxy.shutdown()

    # Without the proxy the response is chunked. Height 7 was never published.
    session = connect(relay)
    session.call("put_finalized", height=4)
    expected_error = ("witness_not_available", True)

    def has_failed_at_the_gap() -> bool:
        result = session.try_call("sync", SHORT_TIMEOUT_S, height=2, last_height=7, headers=headers)
        assert get_error(result)[1]
        return (get_error(result), result["witness"]) == (expected_error, b"".join(witnesses[1:]))

    wait_until(has_failed_at_the_gap, "the range ends at height 7")


def test_range_needs_ascending_heights_and_each_header(network: Network, connect: Connect) -> None:
    (relay,) = start_network(network, 1)
    witness, header = publish_witness(relay, 1, 1000), build_header(1, relay.producer)
    session = connect(relay)
    session.call("post_headers", headers=[header])
    for first_height, headers in ((2, [header]), (1, [])):
        result = session.try_call("sync", height=first_height, last_height=1, headers=headers)
        assert get_error(result) == ("invalid_request", False)
    # The longest timeout that each driver can represent.
    result = session.call("sync", timeout_s=9e9, height=1, last_height=1, headers=[header])
    assert result["witness"] == witness
