"""A validator's calls, which survive restarts and replacements of its relay."""

import _thread
import json
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Literal, Self

from .call import TIMEOUT_MARGIN_S, Call
from .client import Block, Client, Witness, check_commitment, format_path, parse_hash, parse_json
from .connection import RESPONSE_TIMEOUT_S
from .delivery import Delivery
from .errors import Json, RelayError, create_api_error
from .fork import get_process_key
from .ranges import DISK_WAIT_S, RangeReader
from .state import State, parse_block, parse_headers
from .view import check_unsigned

Verdict = Literal["valid", "invalid", "error"]

TIMEOUT_S = 30.0


class Session:
    """Remembers what the validator has said and read, and gives it to each new relay process.

    Each method retries until it succeeds, and otherwise raises `RelayError`. At most 0.5 s after
    `timeout_s` that is the last retryable error, and an update is still delivered in the
    background. A rollback ends the other calls with `stale_epoch`.

    Threads may share a session. A signal handler may call it, or raise an exception during a call.
    A forked process delivers its own updates, and the inherited ones only once it follows the
    chain after its parent has closed the session or exited.
    """

    def __init__(self, client: Client, view: Json, headers: Iterable[Json] = ()) -> None:
        """A validator that restarts passes its unfinalized `headers`, with their roots."""
        self._client, self._state, self._is_closed = client, State(), False
        self._state.merge_view(view, parse_headers(headers))
        # By process, because a fork inherits no thread.
        self._deliveries = {get_process_key(): Delivery(client, self._state, is_inherited=False)}
        self._open_delivery()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End all calls and the delivery in the background. See also `synchronize`."""
        self._is_closed = True
        for delivery in self._deliveries.copy().values():
            delivery.close()
        self._client.close()

    def put_chain(
        self, view: Json, headers: Iterable[Json] = (), timeout_s: float = TIMEOUT_S
    ) -> None:
        """Merge `view`, which needs only the epoch and the new turns, and then post `headers`.

        A higher epoch is a rollback, and takes effect even while the relay is down: it replaces the
        whole view, and discards the headers above its finality.
        """
        call, view = (
            self._start_chain_call(timeout_s),
            view | {"turns": [*map(dict, view["turns"])]},
        )
        call.submit_update(partial(self._state.merge_view, view, parse_headers(headers)))
        call.repeat_attempt(partial(call.send_inputs, should_store=True))

    def post_headers(self, headers: Iterable[Json], timeout_s: float = TIMEOUT_S) -> None:
        """Post authenticated `headers`, oldest first, which lets the relay deliver their witnesses."""
        call = self._start_chain_call(timeout_s)
        call.submit_update(partial(self._state.add_headers, parse_headers(headers)))
        call.repeat_attempt(call.send_inputs)

    def put_roster(self, roster: Json, timeout_s: float = TIMEOUT_S) -> None:
        call, roster = self._start_call(timeout_s), json.loads(json.dumps(roster))
        check_unsigned(roster["version"])
        entry = call.submit_update(partial(self._state.add_roster, roster))

        def send_roster() -> None:
            call.send_inputs(should_store=True)
            call.raise_error(partial(self._state.take_answer, entry))

        call.repeat_attempt(send_roster)

    def wait_for_witness(
        self,
        height: int,
        block_hash: str,
        buffer: memoryview | None = None,
        timeout_s: float = TIMEOUT_S,
    ) -> Witness:
        """Return the whole witness of a block. Post its header first.

        `buffer` may be the `data` of an earlier witness, whose memory is then overwritten. After a
        root is returned for a block and its producer, any other is `witness_conflict`. With a
        `timeout_s` of 0 or less it waits for no missing witness, and up to 10 s for a transfer.
        """
        call, block = self._start_read(timeout_s), parse_block(height, block_hash)

        def read() -> Witness:
            target = call.send_inputs()
            witness, producer = self._client.fetch_witness(
                block, call.compute_wait_s(), buffer, call.build_conditions()
            )
            record = partial(self._state.record_read, target, block, producer, witness.root)
            call.update_state(record)
            return witness

        return call.repeat_attempt(read)

    def sync_witnesses(
        self,
        first_height: int,
        last_height: int,
        headers: Iterable[Json],
        timeout_s: float = TIMEOUT_S,
    ) -> Iterator[Witness]:
        """Yield the witnesses of a range in order, final or not, which the relay fetches ahead.

        `headers` select the blocks, must have one item for each height, and are posted.
        `timeout_s` applies to each witness, whose `data` is valid until the next one.
        """
        if check_unsigned(first_height) > check_unsigned(last_height):
            message = f"first_height {first_height} is above last_height {last_height}"
            raise create_api_error(400, "invalid_request", message)
        heights = range(first_height, last_height + 1)
        reader = RangeReader(self._start_call(timeout_s), heights, parse_headers(headers))
        return reader.iterate_witnesses(partial(self._start_read, timeout_s))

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
        call, block = self._start_call(timeout_s), parse_block(height, block_hash)
        try:
            with memoryview(witness).cast("B") as body:
                return call.repeat_attempt(partial(self._publish_once, call, block, body))
        except RelayError as error:
            # The relay's answer does not cover an attempt that it has yet to see, or has forgotten.
            if "signed" in error.body and self._state.publish_counts.get(block):
                error.body = error.body | {"signed": True}
            raise

    def post_verdict(self, witness: Witness, result: Verdict, timeout_s: float = TIMEOUT_S) -> None:
        """Report the execution of `witness`. "invalid" blames its producer, and "error" nobody."""
        call, block = self._start_call(timeout_s), parse_block(witness.height, witness.block_hash)
        verdict = parse_hash(witness.root), json.loads(json.dumps(result))
        entry = call.submit_update(partial(self._state.add_verdict, block, *verdict))
        deliver_results(call, partial(self._state.take_answer, entry))

    def put_finalized(self, height: int, timeout_s: float = TIMEOUT_S) -> None:
        """Declare that no witness up to `height` is needed, after the invalid verdicts up to it."""
        call = self._start_chain_call(timeout_s)
        call.submit_update(partial(self._state.add_finality, height))
        deliver_results(call, partial(self._state.get_finality_error, height))

    def synchronize(self, timeout_s: float = TIMEOUT_S) -> None:
        """Return when the running relay process has stored every update.

        Call it before `close` if an update has timed out. It fails once for each such roster or
        invalid verdict that the relay has rejected.
        """
        call = self._start_chain_call(timeout_s)
        finality = call.submit_update(lambda: self._state.finality)
        deliver_results(call, partial(self._state.take_error, finality), should_store=True)

    def _publish_once(self, call: Call, block: Block, body: memoryview) -> Json:
        state, target = self._state, call.send_inputs()
        parameters = call.update_state(partial(state.start_publish, block))
        path = f"{format_path(block)}?epoch={target.epoch}{parameters}"
        try:
            with self._client.open_response(
                "PUT", path, body, call.build_conditions(), DISK_WAIT_S
            ) as response:
                result: Json = parse_json(response.read())
        except RelayError as error:
            # The copy of an earlier answer has no `instance`.
            if error.instance and not error.body.get("signed"):
                call.update_state(partial(state.record_unsigned_publish, block))
            raise
        check_commitment(block, result)
        signed = result["producer"], result["witness_root"]
        call.update_state(partial(state.record_root, target, block, *signed))
        return result

    def _start_call(self, timeout_s: float) -> Call:
        return Call(self._open_delivery(), timeout_s, TIMEOUT_MARGIN_S)

    def _start_chain_call(self, timeout_s: float) -> Call:
        return Call(self._open_delivery(), timeout_s, TIMEOUT_MARGIN_S, is_chain_call=True)

    def _start_read(self, timeout_s: float) -> Call:
        """A `timeout_s` of 0 or less asks for a witness that the relay has, which takes a transfer."""
        margin_s = TIMEOUT_MARGIN_S if timeout_s > 0 else RESPONSE_TIMEOUT_S
        return Call(self._open_delivery(), timeout_s, margin_s)

    def _open_delivery(self) -> Delivery:
        process_key = get_process_key()
        delivery = self._deliveries.get(process_key) or self._deliveries.setdefault(
            process_key, Delivery(self._client, self._state, is_inherited=True)
        )
        if self._is_closed:
            delivery.close()
        elif not delivery.is_started:
            # `threading.Thread.start` takes locks.
            _thread.start_new_thread(delivery.start_threads, ())
        return delivery


def deliver_results(
    call: Call, take_error: Callable[[], RelayError | None], should_store: bool = False
) -> None:
    """With `should_store`, the answer to the view confirms the process, the token and each write."""

    def send_state() -> None:
        call.send_inputs(should_store, should_resend_view=should_store)
        call.send_results(take_error)

    call.repeat_attempt(send_state)
