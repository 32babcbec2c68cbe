"""A socket whose waits end with their call, and which only its own process uses."""

import _thread
import selectors
import socket
import struct
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from typing import Any

from .errors import RelayError
from .fork import get_process_key
from .worker import CHECK_INTERVAL_S, Check, Reply, run_job, wait_for_reply

# How long the relay may be silent, beyond the wait that a request asks for.
RESPONSE_TIMEOUT_S = 10.0
# Detects a host that has reset, which closes no connection.
KEEPALIVE_INTERVAL_S = 2
CONTINUE_LINE = b"HTTP/1.1 100"
# A proxy may withhold that line. The body then starts after this long.
CONTINUE_TIMEOUT_S = 0.25

# Unlike the default, these two need no file descriptor.
Selector: Callable[[], selectors.BaseSelector] = getattr(
    selectors, "PollSelector", selectors.SelectSelector
)


class Connection(socket.socket):
    """A nonblocking socket with the two blocking methods that `http.client` uses.

    A timeout of the socket could not be told from the `TimeoutError` of a signal handler.
    """

    # Both are set for each request.
    check_call: Check
    silence_timeout_s: float

    def __init__(self, address: tuple[str, int]) -> None:
        try:
            connected = socket.create_connection(address, RESPONSE_TIMEOUT_S)
        except OSError as error:
            raise RelayError(f"cannot connect to {address}: {error!r}", True) from error
        super().__init__(connected.family, connected.type, connected.proto, connected.detach())
        self.process_key = get_process_key()
        self.setblocking(False)
        self.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if sys.platform == "linux":
            # The kernel would otherwise retransmit an abandoned request after `close`.
            self.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
                self.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_INTERVAL_S)
            # A system default of BBR paces a publish with timers. A refusal costs only speed.
            with suppress(OSError):
                self.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")

    def is_reusable(self) -> bool:
        """The relay closes an idle connection after 120 s, and when it stops."""
        with Selector() as selector:
            selector.register(self, selectors.EVENT_READ)
            return self.process_key == get_process_key() and not selector.select(0)

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        while True:
            self._check_request()
            try:
                return super().recv_into(buffer, nbytes, flags)
            except BlockingIOError:
                pass
            self._require_event(selectors.EVENT_READ)

    def sendall(self, data: Any, flags: int = 0) -> None:
        """No variable holds a slice of `data`, because a traceback would keep it exported."""
        with memoryview(data) as view:
            offset = 0
            while offset < len(view):
                self._check_request()
                with suppress(BlockingIOError):
                    offset += self.send(view[offset:], flags)
                if offset < len(view):
                    self._require_event(selectors.EVENT_WRITE)

    def wait_for_continue(self) -> bool:
        """Return False if the relay has refused the head of an upload."""
        if not self._wait_for_event(selectors.EVENT_READ, CONTINUE_TIMEOUT_S):
            return True
        return CONTINUE_LINE.startswith(self.recv(len(CONTINUE_LINE), socket.MSG_PEEK))

    def _check_request(self) -> None:
        if self.process_key != get_process_key():
            raise RelayError("the connection belongs to the parent process", True)
        self.check_call()

    def _require_event(self, event: int) -> None:
        if not self._wait_for_event(event, self.silence_timeout_s):
            raise RelayError(f"the relay was silent for {self.silence_timeout_s:.0f} s", True)

    def _wait_for_event(self, event: int, timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        with Selector() as selector:
            selector.register(self, event)
            while not selector.select(CHECK_INTERVAL_S):
                self._check_request()
                if time.monotonic() >= deadline:
                    return False
        return True


def open_connection(address: tuple[str, int], check_call: Check) -> Connection:
    """Connect in another thread, because nothing can interrupt the lookup of a name."""
    reply: Reply[Connection] = SimpleQueue()
    try:
        _thread.start_new_thread(run_job, (lambda: Connection(address), reply))
    except RuntimeError as error:
        # Python starts none at the task limit or during its shutdown. Other errors are a signal handler's.
        if "new thread" not in str(error):
            raise
        return Connection(address)
    return wait_for_reply(reply, check_call)
