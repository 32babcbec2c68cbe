"""Real relay processes, driven through the command line and the HTTP API."""

import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from email.message import Message
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
RELEASE_DIRECTORY = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
# Only a failing test waits this long.
TIMEOUT_S = 60

# Below Linux's ephemeral range, so that no outgoing connection takes a port before its relay does.
# `witness-testnet` and its tests use the ports from 10,000 on.
_candidate_ports = iter(random.sample(range(8000, 10_000), 2000))


def allocate_address(host: str = "127.0.0.1") -> str:
    for port in _candidate_ports:
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return f"{host}:{port}"
    raise RuntimeError("no free port is left")


def wait_until(condition: Callable[[], object], description: str) -> None:
    """Poll `condition` until it is true. A refused connection counts as false."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        with suppress(ConnectionError):
            if condition():
                return
        assert time.monotonic() < deadline, f"timeout while waiting until {description}"
        time.sleep(0.02)


def run_command(*arguments: object, **options: Any) -> str:
    """Return the standard output of a command that must succeed."""
    command = [str(argument) for argument in arguments]
    return str(subprocess.check_output(command, text=True, **options)).strip()


@dataclass
class Response:
    status: int
    headers: Message
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


class Relay:
    """A node's directory, and its process while it runs."""

    def __init__(self, directory: Path, binary: Path, host: str, api_host: str) -> None:
        self.directory = directory
        self.binary = binary
        self.address = allocate_address(host)
        self.api_address = allocate_address(api_host)
        # Runs the daemon as another user or in a network namespace.
        self.command_prefix: Sequence[str] = ()
        self.process: subprocess.Popen[bytes] | None = None
        self.start_time = 0.0
        directory.mkdir()
        self.run_cli("init", "--chain-id", "test", "--producer")
        self.identity = self.run_cli("key", "show", "identity.key")
        self.producer = self.run_cli("key", "show", "producer.key")
        self.token = (directory / "api.token").read_text().strip()
        self.settings: dict[str, object] = {
            "chain_id": "test",
            "data_directory": "data",
            "identity_key_file": "identity.key",
            "producer_key_files": ["producer.key"],
            "network.listen_address": self.address,
            "network.standalone": True,
            "api.listen_address": self.api_address,
        }

    def run_cli(self, *arguments: object, **options: Any) -> str:
        return run_command(self.binary, *arguments, cwd=self.directory, **options)

    def start(self) -> None:
        """Write `settings` as the configuration, and return when the API responds."""
        (self.directory / "config.toml").write_text(format_toml(self.settings))
        self.start_time = time.monotonic()
        with (self.directory / "relay.log").open("ab") as log:
            command = [*self.command_prefix, str(self.binary), "run"]
            self.process = process = subprocess.Popen(command, cwd=self.directory, stderr=log)

        def is_running() -> bool:
            assert process.poll() is None, (self.directory / "relay.log").read_text()
            return self.send_request("GET", "/healthz").status == 200

        wait_until(is_running, f"{self.directory.name} responds")

    def stop(self) -> None:
        assert self.process is not None
        self.process.terminate()
        assert self.process.wait(TIMEOUT_S) == 0, (self.directory / "relay.log").read_text()

    def kill(self) -> None:
        if self.process is not None:
            self.process.kill()
            self.process.wait()

    def send_request(
        self, method: str, path: str, body: object = None, headers: dict[str, str] | None = None
    ) -> Response:
        """Send `body` as it is if it is binary, and otherwise as JSON."""
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        if not (body is None or isinstance(body, bytes | memoryview)):
            body = json.dumps(body).encode()
            headers["Content-Type"] = "application/json"
        with closing(HTTPConnection(self.api_address, timeout=2 * TIMEOUT_S)) as connection:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read())

    def call(self, method: str, path: str, body: object = None) -> Response:
        """Like `send_request`, for a request that must succeed."""
        response = self.send_request(method, path, body)
        assert response.status < 300, f"{self.directory.name}: {method} {path}: {response.body!r}"
        return response

    def get_json(self, path: str) -> Any:
        return self.call("GET", path).parse_json()

    def wait_until_ready(self) -> None:
        description = f"{self.directory.name} is ready"
        wait_until(lambda: self.send_request("GET", "/readyz").status == 200, description)


def format_toml(table: dict[str, object]) -> str:
    # JSON's strings, integers and arrays are valid TOML.
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


def write_roster(path: Path, relays: Iterable[Relay], version: int, effective_height: int) -> None:
    text = format_toml({"version": version, "effective_height": effective_height})
    for relay in relays:
        node = {"identity": relay.identity, "address": relay.address}
        text += "[[nodes]]\n" + format_toml({**node, "region": "eu", "uplink_mbit": 1000})
    path.write_text(text)


def build_schedule(producer: str, version: int = 1, first_height: int = 1) -> dict[str, Any]:
    turn = {"first_height": first_height, "last_height": 1_000_000, "producer": producer}
    return {"version": version, "turns": [turn]}


def build_header(height: int, producer: str) -> dict[str, Any]:
    return {"height": height, "block_hash": f"{height:064x}", "producer": producer}


def format_block(height: int) -> str:
    return f"{height}/{height:064x}"


class Network:
    """The relays of one test, in a managed topology."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.roster_file = directory / "roster.toml"
        self.binary = RELEASE_DIRECTORY / "witness-relay"
        self.relays: list[Relay] = []

    def add_relay(self, host: str = "127.0.0.1", api_host: str = "127.0.0.1") -> Relay:
        relay = Relay(self.directory / f"node{len(self.relays)}", self.binary, host, api_host)
        relay.settings["network.roster_file"] = str(self.roster_file)
        self.relays.append(relay)
        return relay

    def add_relays(self, count: int) -> list[Relay]:
        return [self.add_relay() for _ in range(count)]

    def start(self, is_ready_expected: bool = True) -> None:
        """Start every relay with a schedule in which the first one produces."""
        write_roster(self.roster_file, self.relays, version=1, effective_height=0)
        for relay in self.relays:
            relay.start()
            relay.call("PUT", "/v1/schedule", build_schedule(self.relays[0].producer))
        for relay in self.relays if is_ready_expected else ():
            relay.wait_until_ready()
