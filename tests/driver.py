"""A session of the Rust, Go or Python client in a child process, and a proxy that injects faults.

A driver takes the API address and the token as arguments, and one JSON command per line, each with
`id`, `call` and `timeout_ms`. The first is `put_chain`. It runs them concurrently, and prints one
line for each: the `id` with the result, or with `error`, `code`, `state`, `signed` and `retryable`.
Witnesses are in the file `path`.
"""

import json
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import cache, partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from relay import RELEASE_DIRECTORY, REPOSITORY, TIMEOUT_S, Relay, Response, run_command, wait_until

LANGUAGES = ["rust", "go", "python"]
Json = dict[str, Any]
Forward = Callable[[], Response]


@cache
def build_program(language: str, name: str) -> list[str]:
    """Return the command line of the program `validator` or `conformance`."""
    if language == "rust":
        return [str(RELEASE_DIRECTORY / "examples" / name)]
    if language == "python":
        directory = "examples" if name == "validator" else "clients/python"
        return [sys.executable, str(REPOSITORY / directory / f"{name}.py")]
    package = "./examples/validator" if name == "validator" else "./internal/conformance"
    binary = RELEASE_DIRECTORY / f"go-{name}"
    # The race detector needs cgo, which the Go of conda-forge disables.
    compiler = ["env", "CGO_ENABLED=1", "CC=gcc", "go", "build", "-race"]
    run_command(*compiler, "-o", binary, package, cwd=REPOSITORY / "clients/go")
    return ["env", "GORACE=halt_on_error=1 atexit_sleep_ms=0", str(binary)]


class Driver:
    def __init__(self, language: str, api_address: str, token: str, directory: Path) -> None:
        command = [*build_program(language, "conformance"), api_address, token]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self.language, self._directory = language, directory
        self._results: list[Future[Json]] = []
        threading.Thread(target=self._read_results, daemon=True).start()

    def start_call(self, call: str, timeout_s: float = TIMEOUT_S, **fields: Any) -> Future[Json]:
        """A publish takes the bytes `witness`, and the result of a read or a sync has them."""
        call_id = len(self._results)
        self._results.append(Future())
        if "witness" in fields:
            self._get_path(call_id).write_bytes(fields.pop("witness"))
        command = {"id": call_id, "call": call, "timeout_ms": round(timeout_s * 1000)}
        command |= {"path": str(self._get_path(call_id)), "headers": []} | fields
        print(json.dumps(command), file=self.process.stdin, flush=True)
        return self._results[call_id]

    def try_call(self, call: str, timeout_s: float = TIMEOUT_S, **fields: Any) -> Json:
        return self.start_call(call, timeout_s, **fields).result(2 * TIMEOUT_S)

    def call(self, call: str, **fields: Any) -> Json:
        """Like `try_call`, for a call that must succeed."""
        result = self.try_call(call, **fields)
        if result.get("retryable") and call not in ("read", "sync", "publish"):
            # The Rust session remembers an update, and leaves the retry to its next call.
            wait_until(lambda: "error" not in self.try_call("synchronize"), f"{result} has passed")
            return {}
        assert "error" not in result, result
        return result

    def _get_path(self, call_id: int) -> Path:
        return self._directory / f"witness-{self.process.pid}-{call_id}"

    def _read_results(self) -> None:
        assert self.process.stdout is not None
        for result in map(json.loads, self.process.stdout):
            if (path := self._get_path(result["id"])).exists():
                result["witness"] = path.read_bytes()
            self._results[result["id"]].set_result(result)
        for future in self._results:
            if not future.done():
                future.set_exception(RuntimeError("the driver has exited"))


def encode_response(response: Response) -> bytes:
    excluded = ("transfer-encoding", "connection")
    headers = [f"{k}: {v}\r\n" for k, v in response.headers.items() if k.lower() not in excluded]
    head = f"HTTP/1.1 {response.status} \r\n{''.join(headers)}Connection: close\r\n\r\n"
    return head.encode() + response.body


class Proxy(ThreadingHTTPServer):
    """Forwards each request to `relay`, and sends what `alter_response` makes of the response.

    `route_request` gets a request's line and a function that forwards it. None closes the connection.
    """

    def __init__(self, relay: Relay) -> None:
        self.relay = relay
        self.alter_response: Callable[[str, Response], bytes] = lambda _, it: encode_response(it)
        self.route_request: Callable[[str, Forward], Response | None] = lambda _, it: it()
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()


class ProxyHandler(BaseHTTPRequestHandler):
    server: Proxy
    protocol_version = "HTTP/1.1"

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        names = ("if-relay-instance", "request-sequence")
        headers = {k: v for k, v in self.headers.items() if k.lower() in names}
        forward = partial(self.server.relay.send_request, self.command, self.path, body, headers)
        request, self.close_connection = f"{self.command} {self.path}", True
        if response := self.server.route_request(request, forward):
            self.wfile.write(self.server.alter_response(request, response))

    do_GET = do_POST = do_PUT = forward_request
