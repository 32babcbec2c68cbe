"""Sends a session's state to its relay."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from .client import Client, Json, RelayError, create_api_error
from .state import Block, Entry, State, Target

# Bounds the retries of a verdict, because a relay may never get its commitment.
VERDICT_TIMEOUT_S = 30


class Delivery:
    """Every request names its relay process, so a delivery with nothing to send makes none.

    Reads and publishes wait for the inputs (rosters, view and headers), and never for the results
    (verdicts and finality). One thread at a time sends each of the two.
    """

    def __init__(self, client: Client) -> None:
        self.client, self.state = client, State()
        # Guards `state`, and is never held during a request.
        self.lock = threading.Lock()
        self._input_lock, self._result_lock = threading.Lock(), threading.Lock()

    def send_inputs(self, target: Target, deadline: float) -> None:
        state = self.state
        with self._start_delivery(self._input_lock, target, deadline):
            for roster in [it for it in state.rosters.values() if it.is_due(target)]:
                self._send_entry(target, roster, "PUT", "/v1/roster")
            entries = [it for it in state.headers.values() if it.is_due(target)]
            headers = [state.build_header(it.body) for it in entries]
            if state.view_entry.is_due(target):
                entries.append(state.view_entry)
                # A relay that has lost its disk needs the roots before it can accept a witness.
                self._send_body(target, "PUT", "/v1/chain", self._build_view(headers))
            elif headers:
                self._send_body(target, "POST", f"/v1/headers?epoch={target.epoch}", headers)
            for entry in entries:
                entry.sent_target = target

    def send_results(self, target: Target, deadline: float) -> None:
        state = self.state
        with self._start_delivery(self._result_lock, target, deadline):
            # A verdict that is added from here on has a higher sequence, so this does not prune it.
            finality = state.finality
            for (block, _), verdict in list(state.verdicts.items()):
                if verdict.is_due(target):
                    self._send_verdict(target, block, verdict)
            if not (finality.body["height"] and finality.is_due(target)):
                return
            if blames := state.list_blames(finality.body["height"]):
                finality.refusal = blames[0][1].refusal or describe_change()
                return
            self._send_entry(target, finality, "PUT", f"/v1/finalized?epoch={target.epoch}")
            if finality.refusal is None:
                state.prune_finalized(finality)

    def _build_view(self, headers: list[Json]) -> Json:
        view = self.state.view
        limits = [max(height, 1) - 1 for height, _ in self.state.list_blames(view.finalized_height)]
        return {
            "epoch": view.epoch,
            "turns": [turn._asdict() for turn in view.turns],
            "finalized_height": min([view.finalized_height, *limits]) or None,
            "roster_version": max(view.roster_version, self.client.roster_version) or None,
            "headers": headers,
        }

    def _send_verdict(self, target: Target, block: Block, verdict: Entry) -> None:
        self._send_entry(target, verdict, "POST", f"/v1/witnesses/{block[0]}/{block[1]}/verdict")
        if verdict.refusal and verdict.refusal.status == 409:
            verdict.conflict_time = verdict.conflict_time or time.monotonic()
            if time.monotonic() - verdict.conflict_time >= VERDICT_TIMEOUT_S:
                verdict.refusal.retryable = False
        if (
            verdict.is_rejected()
            and verdict.body["result"] == "invalid"
            and not verdict.sent_target
        ):
            self.state.blame_error = verdict.refusal

    def _send_entry(self, target: Target, entry: Entry, method: str, path: str) -> None:
        """Record the relay's answer in `entry`. Raise only an error that is not about it."""
        try:
            self._send_body(target, method, path, entry.body)
            entry.sent_target, entry.refusal = target, None
        except RelayError as error:
            if error.status in (0, 401, 403, 412):
                raise
            entry.refusal = error

    def _send_body(self, target: Target, method: str, path: str, body: object) -> None:
        self.lock.release()
        try:
            self.client.call(method, path, body, target.instance)
        except RelayError as error:
            # After a 507 the process has applied the update, and retries the write while it runs.
            if error.status != 507:
                raise
        finally:
            self.lock.acquire()
        if target != self.state.target:
            raise describe_change()

    @contextmanager
    def _start_delivery(
        self, queue_lock: threading.Lock, target: Target, deadline: float
    ) -> Iterator[None]:
        timeout_s = min(max(0, deadline - time.monotonic()), threading.TIMEOUT_MAX)
        if not queue_lock.acquire(timeout=timeout_s):
            raise RelayError("the relay has not answered an earlier request", True)
        try:
            with self.lock:
                if target != self.state.target:
                    raise describe_change()
                yield
        finally:
            queue_lock.release()


def describe_change() -> RelayError:
    """Return an error after which a session repeats its attempt at once."""
    return create_api_error(412, "instance_changed", "the session changed during the call")
