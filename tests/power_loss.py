#!/usr/bin/env python3
"""Checks that a relay keeps what it confirmed when its host loses power.

Start `run` on each host, cut the power from outside, and start the same command again, as often as
needed. Each start first verifies the relay without peers, so that catch-up cannot hide a loss, and
then puts load on it. `check` compares the logs of all hosts with what survived.
"""

import argparse
import collections
import contextlib
import hashlib
import http.client
import json
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

TOKEN = "power-loss"
BLOCK_INTERVAL_S = 0.1
HEIGHT_COUNT = 8000
TURN_HEIGHT_COUNT = 4
FINALITY_LAG_HEIGHT_COUNT = 150
# A slow disk needs many seconds for a start or a large witness.
TIMEOUT_S = 120

Event = dict[str, Any]


def derive_hex(*labels: object) -> str:
    return hashlib.sha256(repr(labels).encode()).hexdigest()


def generate_witness(height: int) -> bytes:
    """Returns 1 KiB to 4 MiB, and 60 MiB at one height in 200."""
    rng = random.Random(height)
    return rng.randbytes(60 << 20 if rng.random() < 0.005 else int(2 ** rng.uniform(10, 22)))


def format_block(height: int) -> str:
    return f"{height}/{derive_hex('block', height)}"


def read_events(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index: int = arguments.host_index
        self.is_producer = self.index < arguments.producer_count
        self.directory: Path = arguments.data_directory
        self.log_path: Path = arguments.output / f"power-loss-{self.index}.jsonl"
        self.log_path.parent.mkdir(parents=True, exist_ok=True)
        self.log_file = self.log_path.open("ab", buffering=0)
        self.identities = [self.derive_key("identity", i) for i in range(len(arguments.hosts))]
        self.producers = [self.derive_key("producer", i) for i in range(arguments.producer_count)]

    def record_event(self, kind: str, **fields: object) -> None:
        event = {"kind": kind, "time": round(time.time(), 3), **fields}
        self.log_file.write(json.dumps(event).encode() + b"\n")

    def derive_key(self, role: str, index: int) -> str:
        with tempfile.NamedTemporaryFile("w") as file:
            print(derive_hex(role, index), file=file, flush=True)
            command = [self.arguments.relay_binary, "key", "show", file.name]
            return subprocess.check_output(command, text=True).strip()

    def get_producer(self, height: int) -> str:
        return self.producers[height // TURN_HEIGHT_COUNT % len(self.producers)]

    def get_current_height(self) -> int:
        return max(0, int((time.time() - self.arguments.start_time) / BLOCK_INTERVAL_S))

    def send_request(self, method: str, path: str, body: object = None) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection("127.0.0.1", self.arguments.port + 1, TIMEOUT_S)
        data = body if body is None or isinstance(body, bytes) else json.dumps(body)
        connection.request(method, path, data, {"Authorization": f"Bearer {TOKEN}"})
        return connection.getresponse()

    def call_api(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        response = self.send_request(method, path, body)
        return response.status, json.load(response)

    def put_schedule(self) -> None:
        turns = [
            {
                "first_height": height,
                "last_height": height + TURN_HEIGHT_COUNT - 1,
                "producer": self.get_producer(height),
            }
            for height in range(0, HEIGHT_COUNT, TURN_HEIGHT_COUNT)
        ]
        status, reply = self.call_api("PUT", "/v1/schedule", {"version": 1, "turns": turns})
        assert status == 200, reply

    def post_header(self, height: int) -> None:
        header = {"height": height, "block_hash": derive_hex("block", height)}
        self.call_api("POST", "/v1/headers", header | {"producer": self.get_producer(height)})

    @contextlib.contextmanager
    def run_relay(
        self, directory: Path, *, has_peers: bool, needs_import: bool = False
    ) -> Iterator[None]:
        """Ends the relay with SIGKILL, so that it gets no chance to write anything."""
        directory.mkdir(parents=True, exist_ok=True)
        for role in ("identity", "producer"):
            (directory / f"{role}.key").write_text(derive_hex(role, self.index))
        (directory / "api.token").write_text(TOKEN)
        port = self.arguments.port
        peers = [
            f"{self.identities[index]}@{host}:{port}"
            for index, host in enumerate(self.arguments.hosts)
            if index != self.index
        ]
        network = f'listen_address = "0.0.0.0:{port}"\npeers = {json.dumps(peers)}'
        (directory / "config.toml").write_text(f"""
            chain_id = "power-loss"
            data_directory = "data"
            identity_key_file = "identity.key"
            producer_key_files = {json.dumps(["producer.key"] if self.is_producer else [])}
            api.listen_address = "127.0.0.1:{port + 1}"
            storage.disk_cache_mib = 1024
            log.filter = "error"
            [network]
            {network if has_peers else "standalone = true"}""")
        binary, options = self.arguments.relay_binary, ["--config", str(directory / "config.toml")]
        if needs_import:
            subprocess.check_output([binary, "key", "import", "--min-height", "0", *options])
        process = subprocess.Popen([binary, "run", *options])
        try:
            while not self.is_api_up():
                if process.poll() is not None:
                    self.record_event("violation", check="start")
                    sys.exit(f"the relay in {directory} exited with {process.returncode}")
                time.sleep(0.01)
            yield
        finally:
            process.kill()
            process.wait()

    def is_api_up(self) -> bool:
        try:
            return self.send_request("GET", "/healthz").status == 200
        except ConnectionError:
            return False

    def verify_store(self, events: list[Event], counts: collections.Counter[str]) -> None:
        """Compares a relay without peers with what it confirmed in `events`."""

        def record_check(check: str, has_passed: bool, height: int | None = None) -> None:
            counts[check] += 1
            if not has_passed:
                self.record_event("violation", check=check, height=height)

        status = self.call_api("GET", "/v1/status")[1]
        record_check("store", not any("damaged" in warning for warning in status["warnings"]))
        record_check("record", not any("key import" in warning for warning in status["warnings"]))
        if any(event["kind"] == "scheduled" for event in events):
            record_check("schedule", status["schedule_last_height"] == HEIGHT_COUNT - 1)
        finalized_height = status["finalized_height"] or 0
        confirmed = [event["height"] for event in events if event["kind"] == "finalized"]
        record_check("finality", finalized_height >= max(confirmed, default=0))
        self.put_schedule()
        open_events = {
            (event["kind"], event["height"]): event
            for event in events
            if event["kind"] in ("accepted", "published") and event["height"] > finalized_height
        }
        for (kind, height), event in open_events.items():
            block = format_block(height)
            if kind == "accepted":
                reply = self.call_api("GET", f"/v1/commitments/{block}?timeout_ms=50")[1]
                record_check("commitment", reply.get("witness_root") == event["root"], height)
            else:
                self.post_header(height)
                witness = self.send_request("GET", f"/v1/witnesses/{block}?timeout_ms=50").read()
                record_check("witness", witness == generate_witness(height), height)

    def probe_signing_record(self, events: list[Event]) -> None:
        """Logs the recent heights at which a copy of the signing record lets the key sign again.

        The relay has an empty data directory, so only the signing record can cause a 409.
        """
        heights = [event["height"] for event in events if event["kind"] == "publishing"]
        with tempfile.TemporaryDirectory() as copy:
            for record_file in self.directory.glob("producer.key.signed-*"):
                shutil.copy(record_file, copy)
            with self.run_relay(Path(copy), has_peers=False, needs_import=True):
                self.put_schedule()
                for height in heights[-20:]:
                    path = f"/v1/witnesses/{format_block(height)}?timeout_ms=5000"
                    status, reply = self.call_api("PUT", path, b"other bytes")
                    assert status in (200, 409), reply
                    self.record_event("probed", height=height, is_refused=status == 409)

    def publish_blocks(self) -> None:
        height = self.get_current_height()
        while (height := max(height + 1, self.get_current_height())) < HEIGHT_COUNT:
            if self.get_producer(height) != self.producers[self.index]:
                continue
            witness = generate_witness(height)
            time.sleep(max(0, self.arguments.start_time + height * BLOCK_INTERVAL_S - time.time()))
            self.record_event("publishing", height=height)
            path = f"/v1/witnesses/{format_block(height)}?timeout_ms=5000"
            # A relay that is not ready may close the connection during the upload.
            with contextlib.suppress(ConnectionError):
                status, reply = self.call_api("PUT", path, witness)
                if status == 200:
                    self.record_event("published", height=height, root=reply["witness_root"])

    def follow_commitments(self, stream: http.client.HTTPResponse) -> None:
        for line in stream:
            if line.startswith(b"data:") and b'"signature"' in line:
                data = json.loads(line.removeprefix(b"data:"))
                self.record_event("accepted", height=data["height"], root=data["witness_root"])

    def follow_chain(self) -> None:
        next_height = max(0, self.get_current_height() - FINALITY_LAG_HEIGHT_COUNT)
        while (current_height := self.get_current_height()) < HEIGHT_COUNT:
            for height in range(next_height, current_height):
                self.post_header(height)
            next_height = current_height
            final_height = max(0, current_height - FINALITY_LAG_HEIGHT_COUNT)
            if self.call_api("PUT", "/v1/finalized", {"height": final_height})[0] == 200:
                self.record_event("finalized", height=final_height)
            time.sleep(1)

    def run_load(self) -> None:
        events = read_events(self.log_path)
        self.record_event("started")
        if self.is_producer:
            self.probe_signing_record(events)
        counts: collections.Counter[str] = collections.Counter()
        # A power loss may have interrupted the first import. No later one may need another.
        is_new = self.is_producer and not any(event["kind"] == "verified" for event in events)
        with self.run_relay(self.directory, has_peers=False, needs_import=is_new):
            self.verify_store(events, counts)
        self.record_event("verified", counts=counts)
        self.record_event("scheduled")
        with self.run_relay(self.directory, has_peers=True):
            stream = self.send_request("GET", "/v1/events")
            threading.Thread(target=self.follow_commitments, args=[stream], daemon=True).start()
            if self.is_producer:
                threading.Thread(target=self.publish_blocks, daemon=True).start()
            self.follow_chain()

    def repeat_first_start(self) -> None:
        """Creates new stores in a loop, so that a power loss interrupts their creation."""
        self.record_event("started")
        while self.get_current_height() < HEIGHT_COUNT:
            with self.run_relay(self.directory, has_peers=False, needs_import=self.is_producer):
                self.verify_store([], collections.Counter())
            retired = self.directory.with_name(f"retired-{time.time_ns()}")
            self.directory.rename(retired)
            shutil.rmtree(retired)


def check_logs(directory: Path) -> int:
    """Prints the counts, and returns the exit code: 1 for a violation or if nothing was verified."""
    logs = [read_events(path) for path in sorted(directory.rglob("power-loss-*.jsonl"))]
    events = [event for log in logs for event in log]
    checks: collections.Counter[str] = collections.Counter()
    violations = collections.Counter(e["check"] for e in events if e["kind"] == "violation")
    signed_heights = {e["height"] for e in events if e["kind"] in ("accepted", "published")}
    for event in events:
        checks.update(event.get("counts", {}))
        if event["kind"] == "probed" and event["height"] in signed_heights:
            checks["signing_record"] += 1
            violations.update([] if event["is_refused"] else ["signing_record"])
    kinds = collections.Counter(event["kind"] for event in events)
    print(f"restarts={kinds['started'] - len(logs)} publishes={kinds['published']}")
    print(f"checks={dict(checks)}\nviolations={dict(violations)}")
    return int(bool(violations) or not checks["witness"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check").add_argument("directory", type=Path)
    run = commands.add_parser("run")
    run.add_argument("--relay-binary", required=True)
    run.add_argument("--hosts", required=True, type=lambda text: text.split(","))
    run.add_argument("--host-index", required=True, type=int)
    run.add_argument("--start-time", required=True, type=int, help="Unix time, the same everywhere")
    run.add_argument("--data-directory", required=True, type=Path, help="loses unsynced writes")
    run.add_argument("--output", required=True, type=Path, help="must survive the power loss")
    run.add_argument("--producer-count", type=int, default=3, help="the first hosts publish")
    run.add_argument("--port", type=int, default=7400, help="the API takes the next one")
    run.add_argument("--first-start", action="store_true", help="only create stores, in a loop")
    arguments = parser.parse_args()
    if arguments.command == "check":
        sys.exit(check_logs(arguments.directory))
    host = Host(arguments)
    if arguments.first_start:
        host.repeat_first_start()
    else:
        host.run_load()


if __name__ == "__main__":
    main()
