"""The driver through which tests/test_conformance.py calls a Session. That file has the protocol."""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from witness_relay import Client, RelayError, Session, Witness

# The memory of earlier reads.
buffers: list[memoryview] = []


def run_command(client: Client, session: Session, command: dict[str, Any]) -> dict[str, Any]:
    timeout_s = command["timeout_ms"] / 1000
    height, block_hash = command.get("height", 0), command.get("block_hash", "")
    match command["call"]:
        case "put_chain":
            session.put_chain(command["view"], command.get("headers", []), timeout_s)
        case "put_roster":
            session.put_roster(command["roster"], timeout_s)
        case "post_headers":
            session.post_headers(command["headers"], timeout_s)
        case "post_verdict":
            witness = Witness(height, block_hash, command["witness_root"], memoryview(b""))
            session.post_verdict(witness, command["result"], timeout_s)
        case "put_finalized":
            session.put_finalized(height, timeout_s)
        case "synchronize":
            session.synchronize(timeout_s)
        case "publish":
            content, start = Path(command["path"]).read_bytes(), time.perf_counter()
            commitment = session.publish_witness(height, block_hash, content, timeout_s)
            return commitment | {"elapsed_s": time.perf_counter() - start}
        case "sync":
            heights = height, command["last_height"]
            with open(command["path"], "wb") as file:
                for witness in session.sync_witnesses(*heights, command["headers"], timeout_s):
                    file.write(witness.data)
        case "read":
            buffer, start = buffers.pop() if buffers else None, time.perf_counter()
            witness = session.wait_for_witness(height, block_hash, buffer, timeout_s)
            elapsed_s = time.perf_counter() - start
            Path(command["path"]).write_bytes(witness.data)
            buffers.append(witness.data)
            return {"witness_root": witness.root, "elapsed_s": elapsed_s}
        case "read_once":
            witness = client.read_witness(height, block_hash, timeout_s)
            Path(command["path"]).write_bytes(witness.data)
        case call:
            raise ValueError(f"unknown call {call!r}")
    return {}


def answer_command(client: Client, session: Session, command: dict[str, Any]) -> None:
    try:
        result = run_command(client, session, command)
    except RelayError as error:
        result = {"error": str(error), "retryable": error.retryable} | error.body
    except Exception as error:  # noqa: BLE001 The executor would hide it.
        result = {"error": repr(error), "code": "exception", "retryable": False}
    sys.stdout.write(json.dumps(result | {"id": command["id"]}) + "\n")
    sys.stdout.flush()


def main() -> None:
    client, session = Client(*sys.argv[1:]), None
    with ThreadPoolExecutor(max_workers=32) as executor:
        for command in map(json.loads, sys.stdin):
            session = session or Session(client, command["view"], command.get("headers", []))
            executor.submit(answer_command, client, session, command)


if __name__ == "__main__":
    main()
