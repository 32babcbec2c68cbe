"""What the sessions of all three clients must do, against real relays. driver.py has the protocol."""

import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, wait
from typing import Any

import pytest
from driver import LANGUAGES, Driver, Forward, Json, Proxy, encode_response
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


def post_invalid_verdict(producer: Relay, session: Driver, header: Json) -> Json:
    """Publish, read and blame a block. Return the fields that name its witness in a verdict."""
    publish_witness(producer, header["height"], 1000)
    fields = header | {"witness_root": read_witness(session, header)["witness_root"]}
    session.call("post_verdict", **fields, result="invalid")
    return fields


def list_blamed_heights(relay: Relay) -> list[int]:
    return [item["commitment"]["height"] for item in relay.get_json("/v1/evidence")]


def count_responses(relay: Relay, route_suffix: str, status: int) -> int:
    lines = relay.call("GET", "/metrics").body.decode().splitlines()
    return sum(
        int(it.split()[-1]) for it in lines if f'{route_suffix}"' in it and f'"{status}"' in it
    )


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


def test_idle_session_gives_its_state_to_an_empty_relay(network: Network, connect: Connect) -> None:
    producer, relay = start_network(network, 2)
    session, header = connect(relay), build_header(1, producer.producer)
    if session.language == "rust":
        session.call("follow_events")
    post_invalid_verdict(producer, session, header)
    relay.kill()
    producer.kill()
    start_empty(relay)
    wait_until(lambda: count_responses(relay, "verdict", 409), "the relay lacks the commitment")
    producer.start()
    relay.wait_until_ready()
    wait_until(lambda: list_blamed_heights(relay) == [1], "the relay has the verdict")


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


@pytest.fixture
def start_proxy() -> Iterator[Callable[[Relay], Proxy]]:
    proxies: list[Proxy] = []

    def start(relay: Relay) -> Proxy:
        proxies.append(Proxy(relay))
        return proxies[-1]

    yield start
    for proxy in proxies:
        proxy.shutdown()


def replace_response(response: Response, status: int, code: str) -> Response:
    body = json.dumps({"code": code, "message": "injected", "retryable": True}).encode()
    response.headers.replace_header("Content-Length", str(len(body)))
    return Response(status, response.headers, body)


def wait_for_error(session: Driver, code: str, call: str, **fields: Any) -> Json:
    """Repeat a call that must not succeed until its error is the relay's, and not a timeout."""
    results: list[Json] = []

    def has_code() -> bool:
        results.append(session.try_call(call, SHORT_TIMEOUT_S, **fields))
        return get_error(results[-1])[0] == code

    wait_until(has_code, f"{call} fails with {code}")
    return results[-1]


def start_failover(network: Network, successor: Relay, height: int) -> Json:
    """Give `height` to `successor` at every relay but the last one, and return that view."""
    view = build_view(successor, version=2, first_height=height, last_height=height)
    for relay in network.relays[:-1]:
        relay.call("PUT", "/v1/chain", view)
    return view


# A response is bound to its request.


def test_response_for_another_block_is_an_error(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    [relay] = start_network(network, 1)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(1, relay.producer)
    other_header: Json = header | {"block_hash": "bb" * 32}
    calls: list[tuple[str, Json]] = [
        ("publish", {"witness": b"witness"}),
        ("read", {}),
        ("read_once", {}),
        ("sync", {"last_height": 1}),
    ]
    session.call("post_headers", headers=[header, other_header])
    responses: list[Response] = []

    def repeat_first_response(request: str, forward: Forward) -> Response:
        if "/v1/witnesses" not in request and "/v1/sync" not in request:
            return forward()
        responses.append(responses[0] if responses else forward())
        return responses[0]

    proxy.route_request = repeat_first_response
    for call, fields in calls:
        responses.clear()
        session.call(call, **header, **fields, headers=[header])
        result = session.try_call(call, **other_header, **fields, headers=[other_header])
        assert get_error(result) == (None, False) and "names the block" in result["error"]
        assert call == "publish" or not result.get("witness")


def test_read_during_a_failover_records_no_root_for_the_successor(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    producer, successor, relay = start_network(network, 3)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(1, producer.producer)
    publish_witness(producer, 1)
    relay.call("POST", "/v1/headers", header)
    relay.call("GET", f"/v1/witnesses/{format_block(1)}?timeout_ms={TIMEOUT_S * 1000}")
    proxy.route_request = lambda *_: None
    assert get_error(session.try_call("post_headers", 0.05, headers=[header]))[1]
    is_header_held, has_failover, has_read = (threading.Event() for _ in range(3))

    def hold_requests(request: str, forward: Forward) -> Response:
        """The failover arrives while the read delivers its header, and reaches the relay after it."""
        if request.startswith("POST /v1/headers"):
            is_header_held.set()
            has_failover.wait(TIMEOUT_S)
        elif request.startswith("PUT /v1/chain"):
            has_read.wait(2)
        response = forward()
        if request.startswith("GET /v1/witnesses"):
            has_read.set()
        return response

    proxy.route_request = hold_requests
    read = session.start_call("read", **header)
    assert is_header_held.wait(TIMEOUT_S)
    view, header = start_failover(network, successor, 1), build_header(1, successor.producer)
    failover = session.start_call("put_chain", view=view, headers=[header])
    threading.Timer(0.3, has_failover.set).start()
    failover.result(TIMEOUT_S)
    witness = publish_witness(successor, 1)
    assert "error" not in read.result(TIMEOUT_S)
    assert session.call("read", **header)["witness"] == witness


def test_root_belongs_to_the_producer_that_the_relay_names(
    network: Network, connect: Connect
) -> None:
    producer, successor, relay = start_network(network, 3)
    session, header = connect(relay), build_header(1, producer.producer)
    publish_witness(producer, 1)
    relay.call("POST", "/v1/headers", header)
    session.call("read", **header)
    # Another client gives the relay the failover.
    relay.call("PUT", "/v1/chain", start_failover(network, successor, 1))
    relay.call("POST", "/v1/headers", build_header(1, successor.producer))
    witness = publish_witness(successor, 1)
    assert session.call("read", **header)["witness"] == witness
    # The session's own header excludes that producer.
    session.call("post_headers", headers=[header])
    relay.call("POST", "/v1/headers", build_header(1, successor.producer))
    wait_for_state(session, header, "header_mismatch")


# An update stays pending until the relay has stored it.


def test_update_is_pending_after_a_507(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    producer, relay = start_network(network, 2)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(1, producer.producer)

    def fail_writes(request: str, forward: Forward) -> Response:
        response = forward()
        is_write = not request.startswith("GET") and response.status == 200
        return replace_response(response, 507, "storage_failed") if is_write else response

    proxy.route_request, witness = fail_writes, publish_witness(producer, 1)
    result = read_witness(session, header)
    assert result["witness"] == witness
    roster = relay.get_json("/v1/roster") | {"version": 2}
    updates: list[tuple[str, Json]] = [
        ("synchronize", {}),
        ("put_chain", {"view": build_view(producer)}),
        ("put_roster", {"roster": roster}),
        ("post_verdict", header | {"witness_root": result["witness_root"], "result": "invalid"}),
        ("put_finalized", {"height": 1}),
    ]
    for call, fields in updates:
        assert wait_for_error(session, "storage_failed", call, **fields)["retryable"]
    relay.kill()
    proxy.route_request = lambda _, forward: forward()
    start_empty(relay)
    session.call("synchronize")
    assert list_blamed_heights(relay) == [1]
    assert relay.get_json("/v1/chain")["finalized_height"] == 1
    assert relay.get_json("/v1/roster") == roster


@pytest.mark.parametrize("call", ["post_verdict", "put_finalized", "put_roster"])
def test_replaced_update_is_not_confirmed_after_a_507(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy], call: str
) -> None:
    [relay] = start_network(network, 1)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(1, relay.producer)
    publish_witness(relay, 1)
    verdict = header | {"witness_root": read_witness(session, header)["witness_root"]}
    roster = relay.get_json("/v1/roster") | {"version": 2}
    path = {"post_verdict": "/verdict", "put_finalized": "/finalized", "put_roster": "/roster"}[
        call
    ]
    has_request = threading.Event()
    refusal = replace_response(relay.call("GET", "/v1/status"), 507, "storage_failed")

    def fail_writes_slowly(request: str, forward: Forward) -> Response:
        """The next call replaces the update while its request is in progress."""
        if path not in request:
            return forward()
        has_request.set()
        time.sleep(0.05)
        return refusal

    def start_update(height: int) -> Future[Json]:
        if call == "post_verdict":
            return session.start_call(call, 2, **verdict, result="invalid")
        return session.start_call(call, 2, height=height, roster=roster)

    proxy.route_request = fail_writes_slowly
    calls = [start_update(1)]
    assert has_request.wait(TIMEOUT_S)
    # More than the 16 finalities that Rust retains.
    calls += [start_update(height) for height in range(2, 21)]
    for height in range(21, 31):
        calls += [session.start_call("synchronize", 2), start_update(height)]
        time.sleep(0.03)
    assert [it.result(TIMEOUT_S).get("retryable") for it in calls] == [True] * len(calls)
    proxy.route_request = lambda _, forward: forward()
    calls = [start_update(height) for height in range(31, 61)]
    assert all(it.result(TIMEOUT_S).get("retryable", True) for it in calls)
    session.call("synchronize")
    if call == "put_finalized":
        assert relay.get_json("/v1/chain")["finalized_height"] == 60


def test_lower_finalities_from_an_outage_displace_no_higher_one(
    network: Network, connect: Connect
) -> None:
    [relay] = start_network(network, 1)
    session = connect(relay)
    relay.kill()
    for height in (100, *range(1, 20)):
        assert get_error(session.try_call("put_finalized", 0.01, height=height)) == (None, True)
    relay.start()
    session.call("synchronize")
    assert relay.get_json("/v1/chain")["finalized_height"] == 100


def test_finality_keeps_the_pending_correction_of_a_verdict(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    producer, relay = start_network(network, 2)
    proxy = start_proxy(relay)
    session = connect(relay, proxy.address)
    fields = post_invalid_verdict(producer, session, build_header(1, producer.producer))

    def refuse_verdicts(request: str, forward: Forward) -> Response:
        if request.endswith("/verdict"):
            return replace_response(relay.call("GET", "/v1/status"), 503, "not_ready")
        return forward()

    proxy.route_request = refuse_verdicts
    wait_for_error(session, "not_ready", "post_verdict", **fields, result="valid")
    session.call("put_finalized", height=1)
    wait_for_error(session, "not_ready", "synchronize")
    proxy.route_request = lambda _, forward: forward()
    session.call("synchronize")
    assert list_blamed_heights(relay) == []


def test_verdict_without_a_commitment_is_reported_once_and_still_delivered(
    network: Network,
) -> None:
    """It takes 30 s, so the three languages share one run."""
    producer, *relays = start_network(network, 1 + len(LANGUAGES))
    witness = publish_witness(producer, 1)
    header = build_header(1, producer.producer)
    sessions = [
        Driver(language, relay.api_address, relay.token, network.directory)
        for language, relay in zip(LANGUAGES, relays, strict=True)
    ]
    try:
        for session in sessions:
            session.call("put_chain", view=build_view(producer))
            result = read_witness(session, header)
            assert result["witness"] == witness
            session.call(
                "post_verdict", **header, witness_root=result["witness_root"], result="invalid"
            )
            # No relay ever has this commitment.
            unknown = build_header(2, producer.producer) | {"witness_root": "ab" * 32}
            session.call("post_headers", headers=[unknown])
            assert get_error(session.try_call("post_verdict", 0.05, **unknown, result="valid"))[1]
        for relay in network.relays:
            relay.kill()
        for relay in relays:
            start_empty(relay)
        results: dict[str, list[bool | None]] = {language: [] for language in LANGUAGES}

        def are_all_synchronized() -> bool:
            for session in sessions:
                result = session.try_call("synchronize", SHORT_TIMEOUT_S)
                results[session.language].append(result.get("retryable"))
            return all(it[-1] is None for it in results.values())

        wait_until(are_all_synchronized, "no session waits for the commitments")
        assert {key: it.count(False) for key, it in results.items()} == dict.fromkeys(LANGUAGES, 1)
        producer.start()

        def has_verdict(session: Driver, relay: Relay) -> bool:
            session.try_call("synchronize")
            return list_blamed_heights(relay) == [1]

        wait_until(lambda: all(map(has_verdict, sessions, relays)), "each relay has the verdict")
    finally:
        for session in sessions:
            session.process.kill()
            session.process.wait()


def test_views_from_an_outage_lose_no_turn(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    turns = [
        build_view(
            relay, first_height=index * 90 + 1, last_height=index * 90 + 90, version=index + 2
        )
        for index in range(4)
    ]
    turns = [view["turns"][0] for view in turns]
    session = connect(relay, view={"epoch": 0, "turns": turns[:1]})
    relay.kill()
    # The last finality lies in a turn that only an earlier, pending view has.
    for selection, height in ((turns[1:3], 200), (turns[2:], 201), ([], 300)):
        view = {"epoch": 0, "turns": selection, "finalized_height": height}
        assert get_error(session.try_call("put_chain", 0.05, view=view)) == (None, True)
    start_empty(relay)
    session.call("synchronize")
    view = relay.get_json("/v1/chain")
    assert (view["turns"], view["finalized_height"]) == (turns, 300)


def test_finality_does_not_overtake_its_turns(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    producer, relay = start_network(network, 2)
    proxy = start_proxy(relay)
    session = connect(relay, proxy.address)
    fields = post_invalid_verdict(producer, session, build_header(1, producer.producer))
    is_verdict_held, has_finality = threading.Event(), threading.Event()

    def hold_verdict_and_lose_views(request: str, forward: Forward) -> Response | None:
        if request.endswith("/verdict"):
            is_verdict_held.set()
            has_finality.wait(TIMEOUT_S)
        return None if request.startswith("PUT /v1/chain") else forward()

    proxy.route_request = hold_verdict_and_lose_views
    verdict = session.start_call("post_verdict", SHORT_TIMEOUT_S, **fields, result="valid")
    assert is_verdict_held.wait(TIMEOUT_S)
    view = build_view(producer, first_height=1_000_001, last_height=2_000_000)
    assert get_error(session.try_call("put_chain", 0.05, view=view))[1]
    assert get_error(session.try_call("put_finalized", 0.05, height=1_500_000))[1]
    has_finality.set()
    verdict.result(TIMEOUT_S)
    assert get_error(session.try_call("synchronize", SHORT_TIMEOUT_S))[1]
    proxy.route_request = lambda _, forward: forward()
    session.call("synchronize")
    assert relay.get_json("/v1/chain")["finalized_height"] == 1_500_000


def test_synchronize_reports_a_rejected_roster_once(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    session, roster = connect(relay), relay.get_json("/v1/roster") | {"deadline_ms": 777}
    relay.kill()
    assert get_error(session.try_call("put_roster", 0.05, roster=roster)) == (None, True)
    relay.start()
    assert not wait_for_error(session, "roster_conflict", "synchronize")["retryable"]
    session.call("synchronize")


def test_synchronize_reports_each_rejected_update(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    session, roster = connect(relay), relay.get_json("/v1/roster")
    relay.kill()
    for fields in ({"deadline_ms": 777}, {"version": 2, "deadline_ms": 0}):
        result = session.try_call("put_roster", 0.05, roster=roster | fields)
        assert get_error(result) == (None, True)
    relay.start()
    results: list[bool | None] = []

    def is_synchronized() -> bool:
        results.append(session.try_call("synchronize").get("retryable"))
        return results[-1] is None

    wait_until(is_synchronized, "the session has reported its errors")
    assert results.count(False) == 2


def test_synchronize_fails_with_a_revoked_token(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    session = connect(relay)
    relay.kill()
    (relay.directory / "api.token").unlink()
    relay.start()
    wait_for_error(session, "unauthorized", "synchronize")


def test_late_request_does_not_undo_a_correction(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    producer, successor, relay = start_network(network, 3)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(2, producer.producer)
    late_requests: list[Forward] = []

    def record_request(request: str, forward: Forward) -> Response:
        if not request.startswith("GET"):
            late_requests.append(forward)
        return forward()

    proxy.route_request = record_request
    fields = post_invalid_verdict(producer, session, build_header(1, producer.producer))
    publish_witness(producer, 2)
    session.call("sync", height=2, last_height=2, headers=[header])
    session.call("post_headers", headers=[header])
    proxy.route_request = lambda _, forward: forward()
    session.call("post_verdict", **fields, result="valid")
    view, header = start_failover(network, successor, 2), build_header(2, successor.producer)
    session.call("put_chain", view=view, headers=[header])
    witness = publish_witness(successor, 2)
    for forward in late_requests:
        forward()
    assert list_blamed_heights(relay) == []
    assert session.call("read", **header)["witness"] == witness


def test_empty_relay_gets_the_headers_and_roots_of_a_range(
    network: Network, connect: Connect
) -> None:
    [relay] = start_network(network, 1)
    session, header = connect(relay), build_header(1, relay.producer)
    witness = publish_witness(relay, 1)
    session.call("sync", height=1, last_height=1, headers=[header])
    relay.kill()
    start_empty(relay)
    session.call("synchronize")
    relay.wait_until_ready()
    root = session.call("publish", **header, witness=witness)["witness_root"]
    assert session.call("read", **header)["witness_root"] == root


# Every call obeys its deadline, and the session's epoch and instance.


def test_higher_epoch_replaces_the_roster_version(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    session = connect(relay, view=build_view(relay) | {"roster_version": 99})
    session.call("put_chain", view=build_view(relay, epoch=1))
    assert relay.get_json("/v1/chain")["roster_version"] == 1


@pytest.mark.parametrize("has_rollback", [False, True])
def test_calls_end_while_the_relay_is_paused(
    network: Network, connect: Connect, has_rollback: bool
) -> None:
    [relay] = start_network(network, 1)
    session, header = connect(relay), build_header(1, relay.producer)
    assert relay.process is not None
    relay.process.send_signal(signal.SIGSTOP)
    timeout_s = 10 * TIMEOUT_S if has_rollback else SHORT_TIMEOUT_S
    calls = [
        session.start_call("read", timeout_s, **header),
        session.start_call("publish", timeout_s, **header, witness=bytes(20 << 20)),
        session.start_call("sync", timeout_s, height=1, last_height=1, headers=[header]),
    ]
    if has_rollback:
        calls.append(session.start_call("post_headers", timeout_s, headers=[header]))
        calls.append(session.start_call("synchronize", timeout_s))
        epochs = iter(range(1, 1 << 20))

        def roll_back() -> bool:
            """The driver starts its calls in any order, so one may follow a rollback."""
            session.start_call("put_chain", 0.05, view=build_view(relay, epoch=next(epochs)))
            return not wait(calls, 1).not_done

        wait_until(roll_back, "the calls have ended")
    # The requests' own timeouts are 30 s and more.
    errors = {get_error(call.result(20)) for call in calls}
    assert errors == {("stale_epoch", False) if has_rollback else (None, True)}


@pytest.mark.parametrize("has_rollback", [False, True])
def test_range_follows_the_epoch_through_an_outage(
    network: Network, connect: Connect, has_rollback: bool
) -> None:
    producer, relay = start_network(network, 2)
    view = build_view(producer, epoch=1)
    producer.call("PUT", "/v1/chain", view)
    session = connect(relay, view=view)
    headers = [build_header(height, producer.producer) for height in (1, 2)]
    witness = publish_witness(producer, 1)
    call = session.start_call("sync", height=1, last_height=2, headers=headers)
    wait_until(lambda: count_responses(relay, "/v1/sync", 200), "the range has begun")
    relay.kill()
    if has_rollback:
        session.try_call("put_chain", 0.05, view=build_view(producer, epoch=2))
    start_empty(relay)
    witness += publish_witness(producer, 2)
    result = call.result(TIMEOUT_S)
    if has_rollback:
        assert get_error(result) == ("stale_epoch", False)
        session.call("synchronize")
        assert relay.get_json("/v1/status")["header_height"] is None
    else:
        assert result["witness"] == witness


@pytest.mark.parametrize("is_final", [False, True])
def test_resumed_range_keeps_the_header_of_a_failover(
    network: Network, connect: Connect, is_final: bool
) -> None:
    producer, successor, relay = start_network(network, 3)
    session, witness = connect(relay), publish_witness(producer, 1)
    headers = [build_header(height, producer.producer) for height in (1, 2)]
    call = session.start_call("sync", height=1, last_height=2, headers=headers)
    wait_until(lambda: count_responses(relay, "/v1/sync", 200), "the range has begun")
    view = start_failover(network, successor, 2)
    session.call("put_chain", view=view, headers=[build_header(2, successor.producer)])
    if is_final:
        session.call("put_finalized", height=2)
    relay.kill()
    relay.start()
    wait_until(lambda: count_responses(relay, "/v1/chain", 200), "the relay has the view")
    witness += publish_witness(successor, 2)
    assert call.result(TIMEOUT_S)["witness"] == witness


# An error claims only what is known.


def test_signed_is_false_only_if_no_attempt_can_have_signed(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    [relay] = start_network(network, 1)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(2_000_000, relay.producer)
    # This refusal is permanent, so no timeout can end an attempt before it.
    result = session.try_call("publish", **header, witness=b"")
    assert (result["code"], result["signed"]) == ("empty_witness", False)
    late_requests: list[Forward] = []

    def delay_first_publish(request: str, forward: Forward) -> Response | None:
        if request.startswith("PUT /v1/witnesses") and not late_requests:
            late_requests.append(forward)
            return None
        return forward()

    proxy.route_request = delay_first_publish
    assert wait_for_error(session, "not_scheduled", "publish", **header, witness=b"late")["signed"]
    assert session.try_call("publish", **header, witness=b"")["signed"]
    session.call("put_chain", view=build_view(relay, last_height=2_000_000))
    wait_until(lambda: late_requests[0]().status == 200, "the first attempt has signed")


# No call can wedge a session.


def test_header_list_beyond_the_limit_of_a_request(network: Network, connect: Connect) -> None:
    [relay] = start_network(network, 1)
    session, header_count = connect(relay), 70_000
    root = {"witness_root": "ab" * 32}
    headers = [build_header(it, relay.producer) | root for it in range(1, header_count + 1)]
    session.call("post_headers", headers=headers)
    assert relay.get_json("/v1/status")["header_height"] == header_count
    session.call("put_finalized", height=1)


@pytest.mark.parametrize("connect", ["go", "python"], indirect=True)
def test_new_process_ends_a_silent_request(
    network: Network, connect: Connect, start_proxy: Callable[[Relay], Proxy]
) -> None:
    """As after a reset of the relay's host. Rust relies on TCP keepalive, which a proxy answers."""
    [relay] = start_network(network, 1)
    proxy = start_proxy(relay)
    session, header = connect(relay, proxy.address), build_header(1, relay.producer)
    is_held, has_ended = threading.Event(), threading.Event()

    def hold_first_publish(request: str, forward: Forward) -> Response | None:
        if request.startswith("PUT /v1/witnesses") and not is_held.is_set():
            is_held.set()
            has_ended.wait(TIMEOUT_S)
            return None
        return forward()

    proxy.route_request = hold_first_publish
    publish = session.start_call("publish", **header, witness=b"witness")
    assert is_held.wait(TIMEOUT_S)
    relay.kill()
    relay.start()
    # The request's own timeout is 30 s.
    assert "error" not in publish.result(20)
    has_ended.set()
