"""A Python session that a forked process has inherited, against real relays."""

import importlib
import multiprocessing
import os
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import Any

import pytest
from relay import REPOSITORY, TIMEOUT_S, Network, Relay, build_header, format_block, wait_until
from test_conformance import (
    build_view,
    count_responses,
    list_blamed_heights,
    publish_witness,
    start_empty,
    start_failover,
    start_network,
)

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


class ProcessPair:
    """A process with a session and its forked child, each of which takes calls through a pipe."""

    def __init__(self, create_session: Callable[[], Any]) -> None:
        context = multiprocessing.get_context("fork")
        (self.parent, parent_end), (self.child, child_end) = context.Pipe(), context.Pipe()
        self.process = context.Process(
            target=lambda: serve_calls(create_session(), parent_end, child_end)
        )
        self.process.start()
        self.child_id = 0

    def fork_child(self) -> None:
        self.child_id = call_session(self.parent, "fork")


def serve_calls(session: Any, pipe: Connection, child_pipe: Connection) -> None:
    witness = None
    while True:
        name, arguments = pipe.recv()
        result: object
        try:
            if name == "fork":
                if not (result := os.fork()):
                    pipe = child_pipe
                    continue
            elif name == "read":
                witness = session.wait_for_witness(*arguments)
                result = bytes(witness.data)
            elif name == "post_verdict":
                result = session.post_verdict(witness, *arguments)
            else:
                result = getattr(session, name)(*arguments)
        except Exception as error:  # noqa: BLE001 `call_session` reports it.
            result = RuntimeError(repr(error))
        pipe.send(result)


def receive_result(pipe: Connection) -> Any:
    assert pipe.poll(2 * TIMEOUT_S), "the call has not returned"
    if isinstance(result := pipe.recv(), Exception):
        raise result
    return result


def call_session(pipe: Connection, name: str, *arguments: object) -> Any:
    pipe.send((name, arguments))
    return receive_result(pipe)


def read_block(pipe: Connection, header: dict[str, Any]) -> Any:
    return call_session(pipe, "read", header["height"], header["block_hash"], None, TIMEOUT_S)


Start = Callable[[Relay, list[dict[str, Any]]], ProcessPair]


@pytest.fixture
def start_session(network: Network, monkeypatch: pytest.MonkeyPatch) -> Iterator[Start]:
    monkeypatch.syspath_prepend(REPOSITORY / "clients/python")
    module = importlib.import_module("witness_relay")
    pairs: list[ProcessPair] = []

    def start(relay: Relay, headers: list[dict[str, Any]]) -> ProcessPair:
        client, view = module.Client(relay.api_address, relay.token), build_view(network.relays[0])
        pairs.append(ProcessPair(lambda: module.Session(client, view, headers)))
        return pairs[-1]

    yield start
    for pair in pairs:
        if pair.child_id:
            os.kill(pair.child_id, signal.SIGKILL)
        pair.process.kill()
        pair.process.join()


@pytest.mark.parametrize("has_parent_exited", [False, True])
def test_child_undoes_no_corrected_header(
    network: Network, start_session: Start, has_parent_exited: bool
) -> None:
    producer, successor, relay = start_network(network, 3)
    relay.kill()
    pair = start_session(relay, [build_header(1, producer.producer)])
    pair.fork_child()
    relay.start()
    view, header = start_failover(network, successor, 1), build_header(1, successor.producer)
    witness = publish_witness(successor, 1)
    call_session(pair.parent, "put_chain", view, [header])
    assert read_block(pair.parent, header) == witness
    if has_parent_exited:
        pair.process.kill()
        pair.process.join()
    call_session(pair.child, "synchronize")
    assert relay.call("GET", f"/v1/witnesses/{format_block(1)}").body == witness
    assert read_block(pair.child, header) == witness


@pytest.mark.parametrize("correction", ["parent", "closed parent", "child"])
def test_no_process_undoes_a_corrected_verdict(
    network: Network, start_session: Start, correction: str
) -> None:
    producer, relay = start_network(network, 2)
    pair = start_session(relay, [header := build_header(1, producer.producer)])
    assert publish_witness(producer, 1) == read_block(pair.parent, header)
    relay.kill()
    with suppress(RuntimeError):
        call_session(pair.parent, "post_verdict", "invalid", 0.05)
    pair.fork_child()
    relay.start()
    call_session(pair.parent, "synchronize")
    assert list_blamed_heights(relay) == [1]
    pipes = [pair.parent, pair.child]
    corrector, other = reversed(pipes) if correction == "child" else pipes
    call_session(corrector, "post_verdict", "valid")
    if correction == "closed parent":
        call_session(pair.parent, "close")
    if correction == "child":
        os.kill(pair.child_id, signal.SIGSTOP)
        relay.kill()
        relay.start()
    call_session(other, "synchronize")
    assert list_blamed_heights(relay) == []


def test_child_leaves_the_view_to_its_parent(network: Network, start_session: Start) -> None:
    """Only the parent has the root of a block that it has read after the fork."""
    producer, relay = start_network(network, 2)
    pair = start_session(relay, [])
    pair.fork_child()
    header, witness = build_header(1, producer.producer), publish_witness(producer, 1)
    call_session(pair.parent, "post_headers", [header])
    assert read_block(pair.parent, header) == read_block(pair.child, header) == witness
    assert pair.process.pid
    os.kill(pair.process.pid, signal.SIGSTOP)
    relay.kill()
    start_empty(relay)
    pair.child.send(("put_chain", (build_view(producer), [], TIMEOUT_S)))
    wait_until(lambda: count_responses(relay, "", 412), "the child has noticed the new process")
    time.sleep(1.5)
    assert relay.get_json("/v1/chain")["turns"] == []
    os.kill(pair.process.pid, signal.SIGCONT)
    receive_result(pair.child)
    assert read_block(pair.child, header) == witness


def test_child_of_an_exited_parent_resends_the_inherited_state(
    network: Network, start_session: Start
) -> None:
    producer, relay = start_network(network, 2)
    pair = start_session(relay, [header := build_header(1, producer.producer)])
    witness, roster = publish_witness(producer, 1), relay.get_json("/v1/roster") | {"version": 2}
    assert read_block(pair.parent, header) == witness
    call_session(pair.parent, "put_roster", roster)
    call_session(pair.parent, "post_verdict", "invalid")
    pair.fork_child()
    pair.process.kill()
    pair.process.join()
    call_session(pair.child, "synchronize")
    relay.kill()
    start_empty(relay)
    relay.wait_until_ready()
    wait_until(lambda: list_blamed_heights(relay) == [1], "the relay has the verdict")
    assert relay.get_json("/v1/roster") == roster
    assert relay.call("GET", f"/v1/witnesses/{format_block(1)}?timeout_ms=30000").body == witness


def test_child_takes_over_during_a_call_that_waits_for_its_parent(
    network: Network, start_session: Start
) -> None:
    producer, relay = start_network(network, 2)
    pair = start_session(relay, [header := build_header(1, producer.producer)])
    pair.fork_child()
    assert pair.process.pid
    os.kill(pair.process.pid, signal.SIGSTOP)
    relay.kill()
    start_empty(relay)
    pair.child.send(("synchronize", (TIMEOUT_S,)))
    wait_until(lambda: count_responses(relay, "", 412), "the child has noticed the new process")
    pair.process.kill()
    receive_result(pair.child)
    assert publish_witness(producer, 1) == read_block(pair.child, header)


@pytest.mark.parametrize("should_post_header", [False, True])
def test_orphaned_worker_resends_nothing(
    network: Network, start_session: Start, should_post_header: bool
) -> None:
    producer, relay = start_network(network, 2)
    pair = start_session(relay, [header := build_header(1, producer.producer)])
    pair.fork_child()
    if should_post_header:
        call_session(pair.child, "post_headers", [header])
    assert publish_witness(producer, 1) == read_block(pair.child, header)
    pair.process.kill()
    pair.process.join()
    relay.kill()
    start_empty(relay)
    wait_until(lambda: count_responses(relay, "", 412), "the child has noticed the new process")
    time.sleep(1.5)
    assert relay.get_json("/v1/chain")["turns"] == []
