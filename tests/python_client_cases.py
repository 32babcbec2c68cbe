"""The cases of test_python_client.py that fork, or change signal handlers or the collector.

Usage: python_client_cases.py CASE API_ADDRESS TOKEN PRODUCER
"""

import _thread
import faulthandler
import gc
import multiprocessing
import random
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from unittest.mock import patch

from relay import TIMEOUT_S, build_header
from witness_relay import Client, RelayError, Session, call, worker

CASE, API_ADDRESS, TOKEN, PRODUCER = sys.argv[1:]
TURN = {"first_height": 1, "last_height": 1_000_000, "producer": PRODUCER, "version": 1}
VIEW = {"epoch": 0, "turns": [TURN]}
HEADERS = [build_header(height, PRODUCER) for height in range(1, 5)]
WITNESSES = [bytes([index]) * 200_000 for index in range(len(HEADERS))]

client = Client(API_ADDRESS, TOKEN)
session = Session(client, VIEW, HEADERS)


def read_block(index: int) -> None:
    block = HEADERS[index]["height"], HEADERS[index]["block_hash"]
    for _ in range(20):
        assert client.read_witness(*block, TIMEOUT_S).data == WITNESSES[index]
        assert session.wait_for_witness(*block, None, TIMEOUT_S).data == WITNESSES[index]


def run_block(session: Session, index: int, buffer: bytearray) -> None:
    header = HEADERS[index]
    session.put_chain(VIEW)
    session.post_headers([header])
    witness = session.wait_for_witness(header["height"], header["block_hash"])
    assert witness.data == WITNESSES[index]
    session.post_verdict(witness, "valid")
    buffer[:] = WITNESSES[index]
    session.publish_witness(header["height"], header["block_hash"], buffer)
    assert [bytes(it.data) for it in session.sync_witnesses(1, 4, HEADERS)] == WITNESSES


def read_after_fork() -> None:
    witnesses = session.sync_witnesses(1, 4, HEADERS)
    next(witnesses)

    def finish_range() -> None:
        assert [bytes(witness.data) for witness in witnesses] == WITNESSES[1:]

    read_block(0)
    functions: list[Callable[[], None]] = [
        finish_range,
        *(partial(read_block, index) for index in range(len(HEADERS))),
    ]
    children = [multiprocessing.get_context("fork").Process(target=it) for it in functions]
    for child in children:
        child.start()
    for function in functions:
        function()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0] * len(children)


def raise_in_signal_handler() -> None:
    """The client must not take the TimeoutError for one of its sockets."""
    generator, buffer, is_armed = random.Random(1), bytearray(), False

    def raise_error(*_: object) -> None:
        if is_armed:
            raise generator.choice([KeyboardInterrupt, TimeoutError])

    signal.signal(signal.SIGALRM, raise_error)
    # Python ignores an exception in a finalizer, so the timer repeats.
    sys.unraisablehook = lambda _: None
    for index in range(600):
        try:
            try:
                is_armed = True
                signal.setitimer(signal.ITIMER_REAL, generator.uniform(1e-5, 0.02), 0.5)
                while True:
                    run_block(session, index % len(HEADERS), buffer)
            finally:
                is_armed = False
        except (KeyboardInterrupt, TimeoutError):
            # This fails while a view of the buffer exists.
            buffer.clear()
    signal.setitimer(signal.ITIMER_REAL, 0)
    session.synchronize()
    run_block(session, 0, buffer)


def call_in_signal_handler() -> None:
    def end_session(*_: object) -> None:
        current.synchronize()
        current.close()

    generator = random.Random(1)
    signal.signal(signal.SIGALRM, end_session)
    for _ in range(200):
        current = Session(client, VIEW)
        signal.setitimer(signal.ITIMER_REAL, generator.uniform(1e-5, 0.01))
        try:
            while True:
                current.post_headers(HEADERS[:1])
        except RelayError as error:
            assert str(error) == "the session is closed"


def collect_abandoned_ranges() -> None:
    """The collector runs at each offset into a call, and finalizes a range with an open response."""
    for allocation_count in range(1, 150):
        gc.disable()
        cycle: list[object] = [witnesses := session.sync_witnesses(1, 4, HEADERS)]
        next(witnesses)
        read_witness = partial(session.wait_for_witness, 1, HEADERS[0]["block_hash"])
        read_witness()
        cycle.append(cycle)
        del cycle, witnesses
        gc.set_threshold(gc.get_count()[0] + allocation_count)
        gc.enable()
        read_witness()
        gc.collect()


def call_in_a_worker() -> None:
    """A collection can run the program's finalizers in any thread, also while that has the lock."""
    call.STATE_WAIT_S_MIN, state_wait_s = 0.1, call.STATE_WAIT_S_MIN
    with worker.STATE_LOCK, suppress(RelayError):
        session.put_finalized(1, 0.1)
    call.STATE_WAIT_S_MIN = state_wait_s
    session.synchronize()
    assert client.call("GET", "/v1/chain")["finalized_height"] == 1


def release_buffers() -> None:
    gc.disable()
    buffer = bytearray(b"witness")
    reference_count = sys.getrefcount(buffer)
    # The first height has no turn, so its call is retried. The second has another witness.
    for height in (2_000_000, 1, 5):
        with suppress(RelayError):
            session.publish_witness(height, f"{height:064x}", buffer, 0.2)
        with suppress(RelayError):
            session.wait_for_witness(height + 10, f"{height:064x}", memoryview(buffer), 0.2)
        assert sys.getrefcount(buffer) == reference_count
        buffer.append(0)


def call_without_new_threads() -> None:
    """As at the task limit, and during the shutdown of Python 3.12.2."""
    has_polled = threading.Event()

    def refuse_thread(*_: object) -> None:
        has_polled.set()
        raise RuntimeError("can't start new thread")

    thread_count = threading.active_count()
    with patch.object(_thread, "start_new_thread", refuse_thread):
        while not has_polled.wait(0.05):
            client.close()
        client.close()
        session.synchronize()
        run_block(session, 0, bytearray())
    assert threading.active_count() == thread_count


faulthandler.dump_traceback_later(3 * TIMEOUT_S, exit=True)
for header, witness in zip(HEADERS, WITNESSES, strict=True):
    session.publish_witness(header["height"], header["block_hash"], witness, TIMEOUT_S)
globals()[CASE]()
print("passed")
