#!/usr/bin/env python3
"""A minimal validator that needs only the standard library.

Standard input stands in for the chain: one JSON header per line.

Usage: validator.py API_ADDRESS TOKEN_FILE SCHEDULE_FILE < HEADERS
"""

import json
import sys
import time
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

WAIT_TIMEOUT_MS = 2000
# Leaves time for another attempt if the relay's host resets during a request.
RESPONSE_TIMEOUT_S = 10
BLOCK_TIMEOUT_S = 30
RETRY_INTERVAL_S = 0.05
# What a proxy answers while the relay is down or slow.
PROXY_RETRY_STATUSES = {408, 429, 500, 502, 503, 504}


class RetryableError(Exception):
    """The relay is unreachable, has restarted, or does not have the witness yet."""


class Relay:
    def __init__(self, api_address: str, token: str, schedule: dict[str, Any]) -> None:
        self.api_address = api_address
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.schedule = schedule
        # The Relay-Instance of the process that has received the schedule.
        self.instance: str | None = None

    def send_request(self, method: str, path: str, body: object = None) -> tuple[bytes, Any]:
        """Return the body and the headers of a successful response."""
        try:
            connection = HTTPConnection(self.api_address, timeout=RESPONSE_TIMEOUT_S)
            with closing(connection):
                connection.request(method, path, json.dumps(body) if body else None, self.headers)
                response = connection.getresponse()
                # A body that is shorter than its Content-Length raises IncompleteRead.
                content = response.read()
        except (OSError, HTTPException) as error:
            raise RetryableError(error) from error
        if response.status < 400:
            return content, response.headers
        if "Relay-Instance" not in response.headers:
            is_retryable = response.status in PROXY_RETRY_STATUSES
            raise (RetryableError if is_retryable else RuntimeError)(f"HTTP {response.status}")
        failure = json.loads(content)
        raise (RetryableError if failure["retryable"] else RuntimeError)(failure["message"])

    def validate_block(self, header: dict[str, Any]) -> str:
        """Run the steps for one block. All of them can be repeated until it is final."""
        instance = self.send_request("POST", "/v1/headers", header)[1]["Relay-Instance"]
        if instance != self.instance:
            self.send_request("PUT", "/v1/schedule", self.schedule)
            self.instance = instance
        path = f"/v1/witnesses/{header['height']}/{header['block_hash']}"
        query = f"?timeout_ms={WAIT_TIMEOUT_MS}&stream=true"
        witness, headers = self.send_request("GET", path + query)
        result, root = execute_block(witness), headers["Witness-Root"]
        self.send_request("POST", f"{path}/verdict", {"result": result, "witness_root": root})
        return f'{len(witness)} bytes, root {root}, verdict "{result}"'


def execute_block(witness: bytes) -> str:
    """Stand in for execution. A real validator returns "error" for its own failures."""
    return "invalid" if witness.startswith(b"invalid") else "valid"


def retry_call(call: Callable[..., Any], *arguments: object) -> Any:
    deadline = time.monotonic() + BLOCK_TIMEOUT_S
    while True:
        try:
            return call(*arguments)
        except RetryableError:
            if time.monotonic() > deadline:
                raise
            time.sleep(RETRY_INTERVAL_S)


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    api_address, token_file, schedule_file = sys.argv[1:]
    schedule = json.loads(Path(schedule_file).read_bytes())
    relay = Relay(api_address, Path(token_file).read_text().strip(), schedule)
    for header in map(json.loads, sys.stdin):
        summary = retry_call(relay.validate_block, header)
        # This is retried alone, because the witness may be gone once the relay has applied it. Each
        # block sends it, so a restarted relay needs no earlier finality or header.
        retry_call(relay.send_request, "PUT", "/v1/finalized", {"height": header["height"]})
        print(f"block {header['height']}: {summary}", flush=True)


if __name__ == "__main__":
    main()
