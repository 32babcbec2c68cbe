"""Single requests: the connection pool, the token, timeouts and error responses."""

import json
import re
import socket
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Any

Json = dict[str, Any]

# How long the relay may be silent, beyond the wait that a request asks for.
RESPONSE_TIMEOUT_S = 10.0
# The longest wait in one request: a socket's timeout must be below 2^31 ms.
WAIT_S_MAX = 2e6
# What a proxy answers while the relay is down or slow.
PROXY_RETRY_STATUSES = {408, 429, 500, 502, 503, 504}
IDLE_CONNECTIONS_MAX = 16
# The highest limit that a relay can have.
WITNESS_LEN_MAX = 4096 << 20
UPLOAD_PIECE_LEN = 4 << 20
CONTINUE_LINE = b"HTTP/1.1 100"
# A proxy may withhold that line. The body then starts after this long.
CONTINUE_TIMEOUT_S = 0.25


class RelayError(Exception):
    """A failed call. `code` is the API's, and None if the relay's answer is missing or invalid.

    `body` is the relay's error, with fields such as `state` and `signed`. A request that got no
    answer may have taken effect.
    """

    def __init__(
        self, message: str, retryable: bool = False, status: int = 0, body: Json | None = None
    ) -> None:
        self.retryable, self.status, self.body = retryable, status, body or {}
        self.code: str | None = self.body.get("code")
        self.instance: str | None = None
        super().__init__(f"{message} (HTTP {status}, {self.code})" if self.code else message)


def create_api_error(status: int, code: str, message: str) -> RelayError:
    """Return the error that a relay would give, for a session that knows the answer itself."""
    return RelayError(message, status == 412, status, {"code": code})


@dataclass(frozen=True)
class Witness:
    """A complete witness, which the relay has verified. `root` is the BLAKE3 hash of `data`."""

    height: int
    block_hash: str
    root: str
    data: memoryview


class Client:
    """Sends single requests to one relay, and never retries. Threads may share it."""

    def __init__(self, address: str, token: str) -> None:
        """`address` is HOST:PORT or http://HOST:PORT, and `token` the content of api.token_file."""
        self._host = address.removeprefix("http://").removesuffix("/")
        match = re.fullmatch(r"(?:[^/\s:]+|\[[^/\s]+\])(?::([0-9]{1,5}))?", self._host)
        # Only a URL has a default port.
        if not (match and (int(match[1]) < 1 << 16 if match[1] else address.startswith("http://"))):
            raise ValueError(f"API address {address!r} is not HOST:PORT or http://HOST:PORT")
        self._token = token.removeprefix("\ufeff").strip()
        if not (self._token and self._token.isprintable()):
            raise ValueError("the API token is empty or contains a control character")
        self._lock = threading.Lock()
        self._idle_connections: list[HTTPConnection] = []
        # The highest Relay-Roster-Version of all responses.
        self.roster_version = 0

    def call(self, method: str, path: str, body: object = None, instance: str = "") -> Any:
        """Send `body` as JSON, and return the response's JSON, if any."""
        content = b"" if body is None else json.dumps(body).encode()
        with self.open_response(method, path, content, instance) as response:
            content = response.read()
            is_json = response.headers.get_content_type() == "application/json"
            return parse_json(content) if is_json else None

    def read_witness(
        self,
        height: int,
        block_hash: str,
        wait_s: float = 0,
        buffer: memoryview | None = None,
        instance: str = "",
    ) -> Witness:
        """Wait up to `wait_s` for a block's witness. The read-only token permits this request."""
        block, wait_s = (height, parse_hash(block_hash)), clamp_wait(wait_s)
        path = f"{format_path(block)}?stream=true&timeout_ms={round(wait_s * 1000)}"
        with self.open_response("GET", path, b"", instance, wait_s) as response:
            root = parse_hash(response.headers.get("Witness-Root", ""))
            return Witness(*block, root, read_witness(response, response.length, buffer))

    def close(self) -> None:
        """Close the idle connections."""
        with self._lock:
            while self._idle_connections:
                self._idle_connections.pop().close()

    @contextmanager
    def open_response(
        self, method: str, path: str, body: bytes | memoryview, instance: str, wait_s: float = 0
    ) -> Iterator[HTTPResponse]:
        """Yield a successful response. Any process but a nonempty `instance` refuses the request.

        A `body` that is a memoryview is sent only if the relay accepts the request's head.
        """
        headers = {"Authorization": f"Bearer {self._token}", "Content-Length": str(len(body))}
        headers |= {"If-Relay-Instance": instance} if instance else {}
        is_upload = isinstance(body, memoryview)
        headers |= {"Expect": "100-continue"} if is_upload else {}
        connection, is_reusable = self._take_connection(), False
        try:
            if connection.sock is None:
                connection.connect()
            configure_socket(connection.sock, RESPONSE_TIMEOUT_S + wait_s)
            content = iterate_upload(connection.sock, memoryview(body)) if is_upload else body
            # A relay that refuses an upload may close the connection, after its response.
            with suppress(ConnectionError):
                connection.request(method, path, content, headers)
            with connection.getresponse() as response:
                self._check_response(response)
                yield response
                is_reusable = response.isclosed()
        except (OSError, HTTPException) as error:
            raise RelayError(f"the connection to {self._host} failed: {error!r}", True) from error
        finally:
            with self._lock:
                if is_reusable and len(self._idle_connections) < IDLE_CONNECTIONS_MAX:
                    self._idle_connections.append(connection)
                else:
                    connection.close()

    def _take_connection(self) -> HTTPConnection:
        with self._lock:
            while self._idle_connections:
                connection = self._idle_connections.pop()
                if connection.sock is not None and is_open(connection.sock):
                    return connection
                connection.close()
        return HTTPConnection(self._host, timeout=RESPONSE_TIMEOUT_S)

    def _check_response(self, response: HTTPResponse) -> None:
        # http.client takes a head that ends with its connection as complete.
        if response.length != 0 and not response.peek(1):
            raise ConnectionError("the response ended before its body")
        if not (instance := response.headers["Relay-Instance"]):
            message = f"HTTP {response.status} without Relay-Instance, as from a proxy"
            raise RelayError(message, response.status in PROXY_RETRY_STATUSES)
        if (version := response.headers.get("Relay-Roster-Version", "")).isdecimal():
            with self._lock:
                self.roster_version = max(self.roster_version, int(version))
        if response.status // 100 != 2:
            error = parse_error(response.status, parse_json(response.read()))
            error.instance = instance
            raise error


def clamp_wait(wait_s: float) -> float:
    return min(max(0, wait_s), WAIT_S_MAX)


def parse_hash(text: str) -> str:
    """Return the notation of the relay's responses."""
    if not (match := re.fullmatch("(?:0x)?([0-9a-f]{64})", text.lower())):
        raise create_api_error(400, "invalid_request", f"{text!r} is not 64 hexadecimal digits")
    return match[1]


def format_path(block: tuple[int, str]) -> str:
    return f"/v1/witnesses/{block[0]}/{block[1]}"


def parse_json(content: bytes) -> Any:
    try:
        return json.loads(content)
    except ValueError as error:
        raise RelayError(f"invalid response from the relay: {error}") from error


def parse_error(status: int, body: Any) -> RelayError:
    match body:
        case {"code": str(), "message": str(message), "retryable": bool(retryable)}:
            return RelayError(message, retryable, status, body)
    return RelayError(f"invalid response from the relay: HTTP {status} without an error's fields")


class WitnessMemory(bytearray):
    """Memory that this client has allocated, so a view of its start may grow to all of it."""


def read_witness(
    response: HTTPResponse, witness_len: object, buffer: memoryview | None
) -> memoryview:
    """Read exactly `witness_len` bytes, into `buffer` if that is long enough."""
    # Without a length, a truncated body can end like a complete one.
    if not (isinstance(witness_len, int) and 0 < witness_len <= WITNESS_LEN_MAX):
        raise RelayError(f"invalid response from the relay: the witness's length is {witness_len}")
    if buffer is not None and isinstance(buffer.obj, WitnessMemory):
        buffer = memoryview(buffer.obj)
    if buffer is None or len(buffer) < witness_len:
        buffer = memoryview(WitnessMemory(witness_len))
    # `readinto` reports the end of the connection only by its result.
    if (byte_count := response.readinto(buffer[:witness_len])) != witness_len:
        raise RelayError(f"the response ended after {byte_count} of {witness_len} bytes", True)
    return buffer[:witness_len]


def iterate_upload(connection: socket.socket, body: memoryview) -> Iterator[memoryview]:
    """Yield nothing after a refusal. The pieces are short, as a timeout covers a whole `sendall`."""
    timeout_s = connection.gettimeout()
    connection.settimeout(CONTINUE_TIMEOUT_S)
    try:
        is_accepted = CONTINUE_LINE.startswith(connection.recv(len(CONTINUE_LINE), socket.MSG_PEEK))
    except TimeoutError:
        is_accepted = True
    connection.settimeout(timeout_s)
    for offset in range(0, len(body) if is_accepted else 0, UPLOAD_PIECE_LEN):
        yield body[offset : offset + UPLOAD_PIECE_LEN]


def configure_socket(connection: socket.socket, timeout_s: float) -> None:
    connection.settimeout(timeout_s)
    if sys.platform == "linux":
        # A system default of BBR paces a publish with timers. A refusal of Reno costs only speed.
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def is_open(idle_connection: socket.socket) -> bool:
    """The relay closes an idle connection after 120 s, and when it stops."""
    idle_connection.setblocking(False)
    try:
        idle_connection.recv(1)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
