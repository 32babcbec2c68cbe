"""A validator's calls, which survive restarts and replacements of its relay."""

import copy
import json
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import Literal, Self, TypeVar

from .client import (
    Client,
    Json,
    RelayError,
    Witness,
    clamp_wait,
    create_api_error,
    format_path,
    parse_error,
    parse_hash,
    parse_json,
    read_witness,
)
from .delivery import Delivery, describe_change
from .state import Entry, Target, parse_header
from .view import check_unsigned

Verdict = Literal["valid", "invalid", "error"]
Result = TypeVar("Result")

TIMEOUT_S = 30.0
# Short against the block interval, so that a new process soon has the view.
RETRY_INTERVAL_S = 0.05
# How often a session looks for a new relay process without a call.
POLL_INTERVAL_S = 1.0
# The longest wait in one request, and so the time until a read notices a rollback.
REQUEST_WAIT_S = 2.0
# A publish and a range wait for the relay's disk.
DISK_WAIT_S = 20.0
DISK_BYTES_PER_S_MIN = 1 << 20
# The heights of one request for a range. Their headers take 2 MiB.
PAGE_HEIGHT_COUNT = 8192
LINE_LEN_MAX = 4096


class Session:
    """Remembers what the validator has said and read, and gives it to each new relay process.

    Each method retries until it succeeds, and otherwise raises `RelayError`. After `timeout_s` that
    is the last retryable error, and an update is still delivered in the background. A request in
    progress is not interrupted. A rollback ends the other calls with `stale_epoch`. Threads may
    share a session.
    """

    def __init__(self, client: Client, view: Json, headers: Iterable[Json] = ()) -> None:
        """A validator that restarts passes its unfinalized `headers`, with their roots."""
        self._client, self._delivery = client, Delivery(client)
        self._state, self._lock = self._delivery.state, self._delivery.lock
        self._state.merge_view(view, headers)
        self._close_event = threading.Event()
        threading.Thread(target=self._poll_relay, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End all calls and the delivery in the background. See also `synchronize`."""
        self._close_event.set()
        self._client.close()

    def put_chain(
        self, view: Json, headers: Iterable[Json] = (), timeout_s: float = TIMEOUT_S
    ) -> None:
        """Merge `view`, which needs only the epoch and the new turns, and then post `headers`.

        A higher epoch is a rollback, and takes effect even while the relay is down: it replaces the
        turns and the finality, and discards the headers above that.
        """
        with self._lock:
            self._state.merge_view(view, headers)
        self._run_call(view["epoch"], timeout_s, lambda *_: None)

    def post_headers(self, headers: Iterable[Json], timeout_s: float = TIMEOUT_S) -> None:
        """Post authenticated `headers`, oldest first, which lets the relay deliver their witnesses."""
        with self._lock:
            self._state.add_headers(headers)
            epoch = self._state.target.epoch
        self._run_call(epoch, timeout_s, lambda *_: None)

    def put_roster(self, roster: Json, timeout_s: float = TIMEOUT_S) -> None:
        with self._lock:
            entry = self._state.add_roster(copy.deepcopy(roster))
        self._deliver_entries(timeout_s, lambda: get_answer(entry, self._state.rosters.values()))

    def wait_for_witness(
        self,
        height: int,
        block_hash: str,
        buffer: memoryview | None = None,
        timeout_s: float = TIMEOUT_S,
    ) -> Witness:
        """Return the whole witness of a block. Post its header first.

        `buffer` may be the `data` of an earlier witness, whose memory is then overwritten. After a
        root is returned for a block and its producer, any other is `witness_conflict`.
        """
        block = height, parse_hash(block_hash)

        def read(target: Target, deadline: float) -> Witness:
            with self._lock:
                producer = self._state.find_producer(block)
            wait_s = max(0, min(REQUEST_WAIT_S, deadline - time.monotonic()))
            witness = self._client.read_witness(*block, wait_s, buffer, target.instance)
            with self._lock:
                if self._state.find_producer(block) != producer:
                    raise describe_change()
                self._state.record_root(target, block, producer, witness.root)
            return witness

        return self._run_call(self._state.target.epoch, timeout_s, read)

    def sync_witnesses(
        self,
        first_height: int,
        last_height: int,
        headers: Iterable[Json],
        timeout_s: float = TIMEOUT_S,
    ) -> Iterator[Witness]:
        """Yield the witnesses of a range in order, final or not, which the relay fetches ahead.

        `headers` select the blocks, and must have one item for each height.
        `timeout_s` applies to each witness, whose `data` is valid until the next one.
        """
        if check_unsigned(first_height) > check_unsigned(last_height):
            message = f"first_height {first_height} is above last_height {last_height}"
            raise create_api_error(400, "invalid_request", message)
        headers, epoch = list(map(parse_header, headers)), self._state.target.epoch
        page: Iterator[Witness] = iter(())

        def read_next(height: int, target: Target, _: float) -> Witness:
            nonlocal page
            # A page ends after its last height, and after an error.
            if (witness := next(page, None)) is None:
                heights = range(height, min(last_height + 1, height + PAGE_HEIGHT_COUNT))
                witness = next(page := self._read_page(target, heights, headers, timeout_s))
            return witness

        for height in range(first_height, last_height + 1):
            yield self._run_call(epoch, timeout_s, partial(read_next, height))

    def publish_witness(
        self,
        height: int,
        block_hash: str,
        witness: bytes | bytearray | memoryview,
        timeout_s: float = TIMEOUT_S,
    ) -> Json:
        """Sign and publish `witness`, and return its commitment when it is on the relay's disk.

        If the session has a turn for `height`, only its producer signs. A block is signed once, so
        repeat a call that has failed only with the same bytes.
        """
        block, body = (height, parse_hash(block_hash)), memoryview(witness).cast("B")
        wait_s = DISK_WAIT_S + len(body) / DISK_BYTES_PER_S_MIN

        def publish(target: Target, _: float) -> Json:
            path = f"{format_path(block)}?epoch={target.epoch}"
            if producer := self._state.view.find_producer(height):
                path += f"&producer={producer}"
                # A relay that has lost its records would sign any bytes.
                if root := self._state.find_root(block, producer):
                    path += f"&witness_root={root}"
            with self._client.open_response("PUT", path, body, target.instance, wait_s) as response:
                result: Json = parse_json(response.read())
            with self._lock:
                self._state.record_root(target, block, result["producer"], result["witness_root"])
            return result

        return self._run_call(self._state.target.epoch, timeout_s, publish)

    def post_verdict(self, witness: Witness, result: Verdict, timeout_s: float = TIMEOUT_S) -> None:
        """Report the execution of `witness`. "invalid" blames its producer, and "error" nobody."""
        state = self._state
        with self._lock:
            entry = state.add_verdict((witness.height, witness.block_hash), witness.root, result)

        def get_error() -> RelayError | None:
            if state.blame_error is entry.refusal:
                state.blame_error = None
            return get_answer(entry, state.verdicts.values())

        self._deliver_entries(timeout_s, get_error)

    def put_finalized(self, height: int, timeout_s: float = TIMEOUT_S) -> None:
        """Declare that no witness up to `height` is needed, after the invalid verdicts up to it."""
        with self._lock:
            self._state.add_finality(height)
        self._deliver_entries(timeout_s, lambda: self._state.finality.refusal)

    def synchronize(self, timeout_s: float = TIMEOUT_S) -> None:
        """Return when the running relay process has every update.

        Call it before `close` if an update has timed out. It fails once if the relay has rejected
        such an invalid verdict.
        """
        self._deliver_entries(timeout_s, self._state.take_error, should_probe=True)

    def _read_page(
        self, target: Target, heights: range, headers: list[Json], timeout_s: float
    ) -> Iterator[Witness]:
        with self._lock:
            headers = [self._state.build_header(it) for it in headers if it["height"] in heights]
        request = {"first_height": heights[0], "last_height": heights[-1], "headers": headers}
        timeout_s = clamp_wait(timeout_s)
        path = f"/v1/sync?epoch={target.epoch}&timeout_ms={round(timeout_s * 1000)}"
        body, wait_s, data = json.dumps(request).encode(), timeout_s + DISK_WAIT_S, None
        with self._client.open_response("POST", path, body, target.instance, wait_s) as response:
            for height in heights:
                line = response.readline(LINE_LEN_MAX)
                if not line.endswith(b"\n") and len(line) < LINE_LEN_MAX:
                    raise RelayError(f"the response ended before height {height}", True)
                if "error" in (item := parse_json(line)):
                    raise parse_error(item["status"], item["error"])
                if item["height"] != height:
                    raise RelayError(f"invalid response: height {item['height']} is not {height}")
                block, root = (height, item["block_hash"]), item["witness_root"]
                data = read_witness(response, item["witness_len"], data)
                with self._lock:
                    self._state.record_root(target, block, item["producer"], root)
                yield Witness(*block, root, data)

    def _poll_relay(self) -> None:
        """A relay that has lost its disk helps no peer until it has the view."""
        while not self._close_event.wait(POLL_INTERVAL_S):
            # A failure is left to the next poll, and the validator's next call reports it.
            with suppress(RelayError):
                self._deliver_entries(TIMEOUT_S, lambda: None, should_probe=True)

    def _deliver_entries(
        self,
        timeout_s: float,
        get_error: Callable[[], RelayError | None],
        should_probe: bool = False,
    ) -> None:
        def deliver(target: Target, deadline: float) -> None:
            if should_probe:
                self._client.call("GET", "/healthz", None, target.instance)
            self._delivery.send_results(target, deadline)
            with self._lock:
                if error := get_error():
                    raise error

        self._run_call(self._state.target.epoch, timeout_s, deliver)

    def _run_call(
        self, epoch: int, timeout_s: float, attempt: Callable[[Target, float], Result]
    ) -> Result:
        """Repeat the delivery of the inputs, and `attempt` with the deadline."""
        deadline = time.monotonic() + timeout_s
        while not self._close_event.is_set():
            with self._lock:
                self._state.check_epoch(epoch)
                target = self._state.target
            try:
                self._delivery.send_inputs(target, deadline)
                return attempt(target, deadline)
            except RelayError as error:
                # A 412 is no answer to the call, so it is repeated even shortly after `deadline`.
                if error.status == 412 and time.monotonic() < deadline + REQUEST_WAIT_S:
                    with self._lock:
                        self._state.replace_instance(target, error.instance)
                elif error.retryable and time.monotonic() + RETRY_INTERVAL_S < deadline:
                    time.sleep(RETRY_INTERVAL_S)
                else:
                    raise
        raise RelayError("the session is closed")


def get_answer(entry: Entry, retained_entries: Iterable[Entry]) -> RelayError | None:
    """Return the refusal, unless only a retry of an obsolete entry could end it."""
    return entry.refusal if entry.is_rejected() or entry in retained_entries else None
