#!/usr/bin/env python3
"""A minimal validator that needs only the standard library.

Standard input stands in for the chain: one JSON header per line. CHAIN_FILE has the body of
PUT /v1/chain, or of PUT /v1/schedule. A real validator persists its view and the roots that it reads.

Usage: validator.py API_ADDRESS TOKEN_FILE CHAIN_FILE < HEADERS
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
    def __init__(self, api_address: str, token: str, view: dict[str, Any]) -> None:
        self.api_address = api_address
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self.view = view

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
        if version := response.headers["Relay-Roster-Version"]:
            self.view["roster_version"] = max(int(version), self.view.get("roster_version") or 0)
        if response.status < 400:
            return content, response.headers
        if "Relay-Instance" not in response.headers:
            is_retryable = response.status in PROXY_RETRY_STATUSES
            raise (RetryableError if is_retryable else RuntimeError)(f"HTTP {response.status}")
        failure = json.loads(content)
        if failure["code"] == "instance_changed":
            del self.headers["If-Relay-Instance"]
        raise (RetryableError if failure["retryable"] else RuntimeError)(failure["message"])

    def send_view(self, unfinalized_headers: list[dict[str, Any]]) -> None:
        """Give a new relay process the view. Later requests apply only to that process."""
        if "If-Relay-Instance" not in self.headers:
            # A relay that has lost its disk needs the roots before it accepts a witness.
            body = self.view | {"headers": unfinalized_headers}
            _, headers = self.send_request("PUT", "/v1/chain", body)
            self.headers["If-Relay-Instance"] = headers["Relay-Instance"]

    def validate_block(self, header: dict[str, Any]) -> str:
        """Run the steps for one block. All of them can be repeated until it is final."""
        self.send_view([header])
        self.send_request("POST", f"/v1/headers?epoch={self.view['epoch']}", header)
        path = f"/v1/witnesses/{header['height']}/{header['block_hash']}"
        query = f"?timeout_ms={WAIT_TIMEOUT_MS}&stream=true"
        witness, headers = self.send_request("GET", path + query)
        # If these steps are repeated, the relay delivers no other root.
        root = header["witness_root"] = headers["Witness-Root"]
        result = execute_block(witness)
        self.send_request("POST", f"{path}/verdict", {"result": result, "witness_root": root})
        return f'{len(witness)} bytes, root {root}, verdict "{result}"'

    def finalize_height(self, height: int) -> None:
        self.view["finalized_height"] = max(height, self.view.get("finalized_height") or 0)
        self.send_view([])
        self.send_request("PUT", f"/v1/finalized?epoch={self.view['epoch']}", {"height": height})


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
    api_address, token_file, chain_file = sys.argv[1:]
    view = json.loads(Path(chain_file).read_bytes())
    if "version" in view:
        view = {"epoch": 0, "turns": [it | {"version": view["version"]} for it in view["turns"]]}
    relay = Relay(api_address, Path(token_file).read_text().strip(), view)
    for header in map(json.loads, sys.stdin):
        summary = retry_call(relay.validate_block, header)
        # This is retried alone, because the witness may be gone once the relay has applied it. Each
        # block is final before the next, so a restarted relay needs no earlier header.
        retry_call(relay.finalize_height, header["height"])
        print(f"block {header['height']}: {summary}", flush=True)


if __name__ == "__main__":
    main()
