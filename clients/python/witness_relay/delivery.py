"""Sends a session's state to its relay."""

import copy
import secrets
import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from itertools import count

from .client import Block, Client, Conditions, format_path
from .errors import Json, RelayError, describe_change
from .fork import get_process_key
from .state import BLOCK_COUNT_MAX, EXCESS_COUNT_MAX, Entry, State, Target
from .worker import STATE_LOCK, Worker

# How often a session looks for a new relay process, and how long it waits for that answer.
POLL_INTERVAL_S = 1.0
# Bounds the wait for a verdict, because a relay may never get its commitment.
VERDICT_TIMEOUT_S = 30
# About 250 KiB.
BATCH_HEADER_COUNT = 1024
# Every header that a session retains, which is within the relay's limit for a view.
VIEW_HEADER_COUNT = BLOCK_COUNT_MAX + EXCESS_COUNT_MAX


class Delivery:
    """The threads of a session in one process. Only they change `state`.

    Every request names its relay process, so a delivery with nothing to send makes none. Reads and
    publishes wait for the inputs (rosters, view and headers), and never for the results (verdicts
    and finality). Each of the two has a worker, and a `Request-Sequence` of its own.
    """

    def __init__(self, client: Client, state: State, is_inherited: bool) -> None:
        self.client, self.state, self.process_key = client, state, get_process_key()
        self.state_worker, self.input_worker, self.result_worker = Worker(), Worker(), Worker()
        self.is_started = self.is_closed = False
        workers = self.state_worker, self.input_worker, self.result_worker
        self._unstarted_functions = [self._poll_relay, *(it.run_jobs for it in workers)]
        self._is_inherited = is_inherited
        self._input_sequences, self._result_sequences = create_sequences(), create_sequences()

    def start_threads(self) -> None:
        """Start those that are not running. The next call repeats this after a failure."""
        with STATE_LOCK:
            if self._is_inherited:
                self.state.inherit_entries()
                self._is_inherited = False
            while self._unstarted_functions:
                threading.Thread(target=self._unstarted_functions[0], daemon=True).start()
                del self._unstarted_functions[0]
            self.is_started = True

    def close(self) -> None:
        self.is_closed = True
        self.state.ownership.release()
        for worker in (self.state_worker, self.input_worker, self.result_worker):
            worker.stop()

    def check_open(self) -> None:
        if self.is_closed:
            raise RelayError("the session is closed")
        if self.process_key != get_process_key():
            raise RelayError("the call belongs to the parent process", True)

    def check_target(self, target: Target) -> None:
        self.check_open()
        if target != self.state.target:
            raise describe_change()

    def send_inputs(
        self,
        should_store: bool = False,
        should_resend_view: bool = False,
        is_chain_call: bool = False,
    ) -> Target:
        """A read needs the inputs only applied. With `should_store`, a 507 is sent again."""
        state, target = self.state, self.state.target
        send = partial(self._send_entry, self._input_sequences, target)
        self._require_initialized_relay(target, is_chain_call)
        for key, roster in list(state.rosters.items()):
            if roster.sent_target is None:
                state.discard_superseded(state.rosters, key, roster.body["version"])
            is_pending = roster.is_due(target) or (should_store and roster.is_unwritten())
            if is_pending and key in state.rosters:
                send(roster, "PUT", "/v1/roster", roster.body)
                if roster.is_rejected() and roster in state.rosters.values():
                    state.unreported_entries[roster] = None
        entries, view = state.list_due_headers(), state.view_entry
        if should_resend_view or view.is_due(target) or (should_store and view.is_unwritten()):
            # A relay that has lost its disk needs the roots before it can accept a witness.
            batch, entries = entries[:VIEW_HEADER_COUNT], entries[VIEW_HEADER_COUNT:]
            body = self._build_view() | {"headers": self._build_headers(batch)}
            self._send_required_entry(target, view, "PUT", "/v1/chain", body)
            state.mark_headers_sent(batch)
        for index in range(0, len(entries), BATCH_HEADER_COUNT):
            batch = entries[index : index + BATCH_HEADER_COUNT]
            path, headers = f"/v1/headers?epoch={target.epoch}", self._build_headers(batch)
            self._send_required_entry(target, Entry({}), "POST", path, headers)
            state.mark_headers_sent(batch)
        if state.ownership.is_local():
            state.ownership.mark_initialized(target.instance)
        if should_store and (error := view.get_error()):
            raise error
        return target

    def _require_initialized_relay(self, target: Target, is_chain_call: bool) -> None:
        """Keep a forked process from giving a relay the view before that has the owner's roots."""
        self.check_open()
        ownership = self.state.ownership
        if ownership.is_local():
            return
        # Only a process that still follows the chain succeeds the owner. A worker's copy is outdated.
        if is_chain_call and ownership.is_released():
            self.state.take_ownership()
        elif not ownership.is_initialized(target.instance):
            # The owner may have followed a later relay process than `target`.
            self._send_entry(self._input_sequences, target, Entry({}), "GET", "/healthz", None)
            raise RelayError("the parent process has yet to give this relay the view", True)

    def send_results(self, target: Target) -> None:
        self.check_target(target)
        # A verdict that is added from here on has a higher sequence, so this does not prune it.
        state, finality = self.state, self.state.finality
        for (block, root), verdict in list(state.verdicts.items()):
            if verdict.is_due(target) or verdict.is_unwritten():
                state.discard_superseded(state.verdicts, (block, root), (block, root))
                if state.verdicts.get((block, root)) is verdict:
                    self._send_verdict(target, block, verdict)
        height = finality.body["height"]
        if not (height and (finality.is_due(target) or finality.is_unwritten())):
            return
        if state.has_due_inputs(finality):
            raise describe_change()
        if blames := state.list_blames(height):
            finality.refusal, finality.sent_target = blames[0][1].refusal or describe_change(), None
            return
        path = f"/v1/finalized?epoch={target.epoch}"
        self._send_entry(self._result_sequences, target, finality, "PUT", path, finality.body)
        if finality.refusal is None:
            state.stored_finality = finality
            state.prune_finalized(finality)

    def _poll_relay(self) -> None:
        """A relay that has lost its disk helps no peer until it has the view.

        The probe waits for no other request, and ends each one that a former process has left silent.
        """

        def send_state() -> None:
            target = self.send_inputs()
            if self.result_worker.is_queue_empty():
                self.result_worker.submit_job(partial(self.send_results, target))

        next_time = time.monotonic() + POLL_INTERVAL_S
        while not self.is_closed:
            time.sleep(max(0, next_time - time.monotonic()))
            next_time = time.monotonic() + POLL_INTERVAL_S
            # A failure is left to the next poll, and the validator's next call reports it.
            with suppress(Exception):
                self._probe_relay(next_time)
            if self.input_worker.is_queue_empty():
                self.input_worker.submit_job(send_state)

    def _probe_relay(self, deadline: float) -> None:
        def check_call() -> None:
            self.check_open()
            if time.monotonic() > deadline:
                raise RelayError("the relay has not answered the probe", True)

        target = self.state.target
        try:
            self.client.send_json("GET", "/healthz", None, Conditions(target.instance, check_call))
        except RelayError as error:
            with STATE_LOCK:
                self.follow_instance(target, error)

    def follow_instance(self, target: Target, error: RelayError) -> None:
        if error.status == 412 and error.instance:
            self.state.replace_instance(target, error.instance)

    def _build_view(self) -> Json:
        view = self.state.view
        limits = [max(height, 1) - 1 for height, _ in self.state.list_blames(view.finalized_height)]
        if self.state.finality.is_inherited:
            # It would overtake the verdicts that the session's owner has yet to deliver.
            limits.append(0)
        return {
            "epoch": view.epoch,
            "turns": [turn._asdict() for turn in view.turns],
            "finalized_height": min([view.finalized_height, *limits]) or None,
            "roster_version": max(view.roster_version, self.client.roster_version) or None,
        }

    def _build_headers(self, entries: list[Entry]) -> list[Json]:
        return [self.state.build_header(entry.body) for entry in entries]

    def _send_verdict(self, target: Target, block: Block, verdict: Entry) -> None:
        path, was_overdue = f"{format_path(block)}/verdict", verdict.is_overdue
        self._send_entry(self._result_sequences, target, verdict, "POST", path, verdict.body)
        if verdict.refusal and verdict.refusal.status == 409:
            verdict.conflict_time = verdict.conflict_time or time.monotonic()
            verdict.is_overdue = time.monotonic() - verdict.conflict_time >= VERDICT_TIMEOUT_S
        else:
            verdict.is_overdue = False
        is_given_up = (verdict.is_rejected() or verdict.is_overdue) and not was_overdue
        is_current = self.state.verdicts.get((block, verdict.body["witness_root"])) is verdict
        if is_given_up and is_current and verdict.body["result"] == "invalid":
            self.state.unreported_entries[verdict] = None

    def _send_required_entry(
        self, target: Target, entry: Entry, method: str, path: str, body: object
    ) -> None:
        """Like `_send_entry`, for an input without which no call can proceed."""
        self._send_entry(self._input_sequences, target, entry, method, path, body)
        if entry.refusal and not entry.is_unwritten():
            error, entry.refusal = entry.refusal, None
            raise error

    def _send_entry(
        self,
        sequences: Iterator[str],
        target: Target,
        entry: Entry,
        method: str,
        path: str,
        body: object,
    ) -> None:
        """Record the relay's answer in `entry`. Raise only an error that is not about it."""
        check_call, refusal = partial(self.check_target, target), None
        conditions = Conditions(target.instance, check_call, next(sequences))
        STATE_LOCK.release()
        try:
            self.client.send_json(method, path, body, conditions)
        except RelayError as error:
            refusal = copy.copy(error)
        finally:
            STATE_LOCK.acquire()
        if refusal:
            self.follow_instance(target, refusal)
        check_call()
        if refusal and refusal.status in (0, 401, 403, 412):
            raise refusal
        entry.refusal = refusal
        if not refusal or entry.is_unwritten():
            entry.sent_target = target
        elif entry.sent_target == target:
            entry.sent_target = None


def create_sequences() -> Iterator[str]:
    """Return the values of Request-Sequence for a new queue."""
    return map(f"{secrets.randbits(64)}/{{}}".format, count())
