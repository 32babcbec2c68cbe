"""One call of a session: its attempts, and what ends them."""

import copy
import time
from collections.abc import Callable
from functools import partial

from .client import Conditions
from .delivery import Delivery
from .errors import RelayError
from .state import Target
from .worker import Result, Worker, wait_for_reply

# Short against the block interval, so that a new process soon has the view.
RETRY_INTERVAL_S = 0.05
# The relay ends a wait at the deadline. This leaves time for its answer, which says what is missing.
TIMEOUT_MARGIN_S = 0.5
# The longest wait in one request: less than the 60 s after which common proxies give up.
REQUEST_WAIT_S_MAX = 30.0
# A change of the state waits only for others, unless a collection has run the caller's code in a worker.
STATE_WAIT_S_MIN = 10.0


class Call:
    def __init__(
        self, delivery: Delivery, timeout_s: float, margin_s: float, is_chain_call: bool = False
    ) -> None:
        self.delivery, self.state, self._is_chain_call = delivery, delivery.state, is_chain_call
        # Of the latest delivery. Its epoch is the call's.
        self.target = self.state.target
        self._deadline, self._margin_s = time.monotonic() + max(0, timeout_s), margin_s
        self._last_error = RelayError(f"the relay has not answered within {timeout_s} s", True)

    def update_state(self, update: Callable[[], Result]) -> Result:
        """Run `update` completely or not at all, whatever interrupts this thread."""

        def check_wait() -> None:
            self.delivery.check_open()
            if time.monotonic() > deadline:
                raise RelayError("the session's state is locked, as during a finalizer", True)

        deadline = max(self._deadline, time.monotonic() + STATE_WAIT_S_MIN)
        check_wait()
        return wait_for_reply(self.delivery.state_worker.submit_job(update), check_wait)

    def submit_update(self, update: Callable[[], Result]) -> Result:
        """Like `update_state`. The call then belongs to the epoch that `update` has left."""
        result, self.target = self.update_state(lambda: (update(), self.state.target))
        return result

    def repeat_attempt(self, attempt: Callable[[], Result]) -> Result:
        while True:
            self.check_call()
            try:
                return attempt()
            except RelayError as error:
                self.state.check_epoch(self.target.epoch)
                if error.status == 412:
                    follow = partial(self.delivery.follow_instance, self.target, copy.copy(error))
                    self.update_state(follow)
                elif error.retryable and time.monotonic() + RETRY_INTERVAL_S < self._deadline:
                    self._last_error = copy.copy(error)
                    self._last_error.instance = None
                    time.sleep(RETRY_INTERVAL_S)
                else:
                    raise

    def send_inputs(self, should_store: bool = False, should_resend_view: bool = False) -> Target:
        job = partial(
            self.delivery.send_inputs, should_store, should_resend_view, self._is_chain_call
        )
        target = self._run_job(self.delivery.input_worker, job)
        self.state.check_epoch(self.target.epoch)
        self.target = target
        return target

    def send_results(self, take_error: Callable[[], RelayError | None]) -> None:
        """Send the results to the process that has just got the inputs."""
        self._run_job(self.delivery.result_worker, partial(self.delivery.send_results, self.target))
        self.raise_error(take_error)

    def raise_error(self, take_error: Callable[[], RelayError | None]) -> None:
        def take_current_error() -> RelayError | None:
            self.delivery.check_target(self.target)
            return take_error()

        if error := self.update_state(take_current_error):
            raise copy.copy(error)

    def check_call(self) -> None:
        self.delivery.check_open()
        self.state.check_epoch(self.target.epoch)
        if time.monotonic() > self._deadline + self._margin_s:
            raise copy.copy(self._last_error)

    def check_request(self, target: Target) -> None:
        self.check_call()
        self.delivery.check_target(target)

    def build_conditions(self) -> Conditions:
        return Conditions(self.target.instance, partial(self.check_request, self.target))

    def compute_wait_s(self) -> float:
        return min(max(0, self._deadline - time.monotonic()), REQUEST_WAIT_S_MAX)

    def _run_job(self, worker: Worker, job: Callable[[], Result]) -> Result:
        def run_unless_ended() -> Result:
            self.check_call()
            return job()

        return wait_for_reply(worker.submit_job(run_unless_ended), self.check_call)
