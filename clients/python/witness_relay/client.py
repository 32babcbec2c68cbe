"""Single requests: the connection pool, the token, timeouts and error responses."""

import json
import re
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Any, NamedTuple

from .connection import RESPONSE_TIMEOUT_S, Connection, open_connection
from .errors import RelayError, create_api_error, parse_error
from .worker import Check

# The longest wait that a request asks for.
WAIT_S_MAX = 2e6
# The slowest rate at which the relay is expected to store a request's body.
BODY_BYTES_PER_S_MIN = 1 << 20
# What a proxy answers while the relay is down or slow.
PROXY_RETRY_STATUSES = {408, 429, 500, 502, 503, 504}
IDLE_CONNECTIONS_MAX = 16
# The highest limit that a relay can have.
WITNESS_LEN_MAX = 4096 << 20

# A height and a block hash.
Block = tuple[int, str]


@dataclass(frozen=True)
class Witness:
    """A complete witness, which the relay has verified. `root` is the BLAKE3 hash of `data`."""

    height: int
    block_hash: str
    root: str
    data: memoryview


class Conditions(NamedTuple):
    """What a session demands of a request."""

    # Unless it is empty, any other relay process refuses the request.
    instance: str = ""
    check_call: Check = lambda: None
    # The value of Request-Sequence, if any.
    sequence: str = ""


class Client:
    """Sends single requests to one relay, and never retries.

    Threads may share it, and a forked process may inherit it.
    """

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
        # Each operation on these two is atomic, so they need no lock.
        self._idle_connections: deque[Connection] = deque()
        self._roster_versions = {0}

    @property
    def roster_version(self) -> int:
        """The highest Relay-Roster-Version of all responses."""
        return max(self._roster_versions.copy())

    def call(self, method: str, path: str, body: object = None, instance: str = "") -> Any:
        """Send `body` as JSON, and return the response's JSON, if any."""
        return self.send_json(method, path, body, Conditions(instance))

    def read_witness(
        self,
        height: int,
        block_hash: str,
        wait_s: float = 0,
        buffer: memoryview | None = None,
        instance: str = "",
    ) -> Witness:
        """Wait up to `wait_s` for a block's witness. The read-only token permits this request."""
        block = height, parse_hash(block_hash)
        return self.fetch_witness(block, wait_s, buffer, Conditions(instance))[0]

    def close(self) -> None:
        """Close the idle connections."""
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().close()

    def send_json(self, method: str, path: str, body: object, conditions: Conditions) -> Any:
        content = b"" if body is None else json.dumps(body).encode()
        with self.open_response(method, path, content, conditions) as response:
            content = response.read()
            is_json = response.headers.get_content_type() == "application/json"
            return parse_json(content) if is_json else None

    def fetch_witness(
        self, block: Block, wait_s: float, buffer: memoryview | None, conditions: Conditions
    ) -> tuple[Witness, str]:
        """Return the witness of `block`, and the producer that has signed it."""
        wait_s = clamp_wait(wait_s)
        path = f"{format_path(block)}?stream=true&timeout_ms={round(wait_s * 1000)}"
        with self.open_response("GET", path, b"", conditions, wait_s) as response:
            check_block(block, response.headers["Witness-Block"])
            root, producer = response.headers["Witness-Root"], response.headers["Witness-Producer"]
            if not (root and producer):
                raise RelayError("invalid response: Witness-Root or Witness-Producer is missing")
            data = read_witness(response, response.length, buffer)
            return Witness(*block, parse_hash(root), data), producer

    @contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body: bytes | memoryview,
        conditions: Conditions,
        wait_s: float = 0,
    ) -> Iterator[HTTPResponse]:
        """Yield a successful response.

        A `body` that is a memoryview is sent only if the relay accepts the request's head.
        """
        headers = {"Authorization": f"Bearer {self._token}", "Content-Length": str(len(body))}
        headers |= {"If-Relay-Instance": conditions.instance} if conditions.instance else {}
        headers |= {"Request-Sequence": conditions.sequence} if conditions.sequence else {}
        is_upload = isinstance(body, memoryview)
        headers |= {"Expect": "100-continue"} if is_upload else {}
        http, is_reusable = HTTPConnection(self._host), False
        try:
            http.sock = connection = self._take_connection() or open_connection(
                (http.host, http.port), conditions.check_call
            )
            connection.check_call = conditions.check_call
            wait_s += len(body) / BODY_BYTES_PER_S_MIN
            connection.silence_timeout_s = RESPONSE_TIMEOUT_S + wait_s
            # A relay that refuses an upload may close the connection, after its response.
            with suppress(ConnectionError):
                http.request(method, path, None if is_upload else body, headers)
                if is_upload and connection.wait_for_continue():
                    connection.sendall(body)
            with http.getresponse() as response:
                self._check_response(response)
                yield response
                is_reusable = response.isclosed() and not response.will_close
        except (OSError, HTTPException) as error:
            # Without `errno` it is not the system's, but a signal handler's, such as TimeoutError.
            if not (isinstance(error, HTTPException) or error.errno):
                raise
            raise RelayError(f"the connection to {self._host} failed: {error!r}", True) from error
        finally:
            if is_reusable and len(self._idle_connections) < IDLE_CONNECTIONS_MAX:
                del connection.check_call
                self._idle_connections.append(connection)
            else:
                http.close()

    def _take_connection(self) -> Connection | None:
        with suppress(IndexError):
            while not (connection := self._idle_connections.pop()).is_reusable():
                connection.close()
            return connection
        return None

    def _check_response(self, response: HTTPResponse) -> None:
        # http.client takes a head that ends with its connection as complete.
        if response.length != 0 and not response.peek(1):
            raise HTTPException("the response ended before its body")
        if not (instance := response.headers["Relay-Instance"]):
            message = f"HTTP {response.status} without Relay-Instance, as from a proxy"
            raise RelayError(message, response.status in PROXY_RETRY_STATUSES)
        if (version := response.headers.get("Relay-Roster-Version", "")).isdecimal():
            self._roster_versions.add(int(version))
        if response.status // 100 != 2:
            raise parse_error(response.status, parse_json(response.read()), instance)


def clamp_wait(wait_s: float) -> float:
    return min(max(0, wait_s), WAIT_S_MAX)


def parse_hash(text: str) -> str:
    """Return the notation of the relay's responses."""
    if not (match := re.fullmatch("(?:0x)?([0-9a-f]{64})", text.lower())):
        raise create_api_error(400, "invalid_request", f"{text!r} is not 64 hexadecimal digits")
    return match[1]


def format_block(block: Block) -> str:
    return f"{block[0]}/{block[1]}"


def format_path(block: Block) -> str:
    return f"/v1/witnesses/{format_block(block)}"


def check_block(expected: Block, named_block: str | None) -> None:
    """Raise unless a response names the block of its request."""
    if named_block != (text := format_block(expected)):
        raise RelayError(f"invalid response: it names the block {named_block!r}, not {text}")


def check_commitment(expected: Block, commitment: Any) -> None:
    check_block(expected, format_block((commitment.get("height"), commitment.get("block_hash"))))


def parse_json(content: bytes) -> Any:
    try:
        return json.loads(content)
    except ValueError as error:
        raise RelayError(f"invalid response from the relay: {error}") from error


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
    if buffer is None or buffer.nbytes < witness_len:
        buffer = memoryview(WitnessMemory(witness_len))
    with buffer.cast("B")[:witness_len] as target:
        # `readinto` reports the end of the connection only by its result.
        if (byte_count := response.readinto(target)) != witness_len:
            raise RelayError(f"the response ended after {byte_count} of {witness_len} bytes", True)
        return target[:]
