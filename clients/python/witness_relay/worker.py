"""Runs functions in a session's own threads.

A caller's thread can run a signal handler or a finalizer between any two instructions. That may
raise an exception, or call the session again. So a caller takes no lock and changes no state: it
uses only `SimpleQueue`, whose operations are atomic and reentrant.
"""

import copy
import os
import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

Result = TypeVar("Result")
# Raises if a call must end.
Check = Callable[[], None]
# Gets a function that returns a job's result, or raises its error.
Reply = SimpleQueue[Callable[[], Result]]

# How often a wait runs its `Check`.
CHECK_INTERVAL_S = 0.05

# Guards the state of every session, and is never held during a request. A fork takes it, so that
# the child inherits no partial change.
STATE_LOCK = threading.RLock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=STATE_LOCK.acquire,
        after_in_parent=STATE_LOCK.release,
        after_in_child=STATE_LOCK.release,
    )


class Worker:
    """Runs one job at a time, with `STATE_LOCK`."""

    def __init__(self) -> None:
        self._jobs: SimpleQueue[tuple[Callable[[], Any], Reply[Any]] | None] = SimpleQueue()

    def run_jobs(self) -> None:
        while item := self._jobs.get():
            with STATE_LOCK:
                run_job(*item)
            del item

    def submit_job(self, job: Callable[[], Result]) -> Reply[Result]:
        reply: Reply[Result] = SimpleQueue()
        self._jobs.put((job, reply))
        return reply

    def is_queue_empty(self) -> bool:
        return self._jobs.empty()

    def stop(self) -> None:
        self._jobs.put(None)


def run_job(job: Callable[[], Result], reply: Reply[Result]) -> None:
    try:
        result = job()
        reply.put(lambda: result)
    except Exception as error:  # noqa: BLE001 `wait_for_reply` raises it.
        reply.put(bind_error(copy.copy(error)))


def bind_error(error: Exception) -> Callable[[], Any]:
    def raise_error() -> None:
        # The traceback has this frame, so `error` itself would form a cycle with the caller's.
        raise copy.copy(error)

    return raise_error


def wait_for_reply(reply: Reply[Result], check_call: Check) -> Result:
    while True:
        try:
            get_result = reply.get(timeout=CHECK_INTERVAL_S)
            break
        except Empty:
            pass
        check_call()
    return get_result()
