#!/usr/bin/env python3
"""A minimal validator. Standard input stands in for the chain: one JSON header per line.

CHAIN_FILE has the body of PUT /v1/chain, or of PUT /v1/schedule.

Usage: validator.py API_ADDRESS TOKEN_FILE CHAIN_FILE < HEADERS
"""

import json
import sys
from pathlib import Path

from witness_relay import Client, Session, Verdict


def execute_block(witness: memoryview) -> Verdict:
    """Stand in for execution. A real validator returns "error" for its own failures."""
    return "invalid" if bytes(witness[:7]) == b"invalid" else "valid"


def main() -> None:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    api_address, token_file, chain_file = sys.argv[1:]
    view = json.loads(Path(chain_file).read_bytes())
    if "version" in view:
        view = {"epoch": 0, "turns": [it | {"version": view["version"]} for it in view["turns"]]}
    with Session(Client(api_address, Path(token_file).read_text()), view) as session:
        buffer = None
        for header in map(json.loads, sys.stdin):
            height = header["height"]
            session.post_headers([header])
            witness = session.wait_for_witness(height, header["block_hash"], buffer)
            buffer = witness.data
            verdict = execute_block(witness.data)
            session.post_verdict(witness, verdict)
            session.put_finalized(height)
            summary = f'{len(witness.data)} bytes, root {witness.root}, verdict "{verdict}"'
            print(f"block {height}: {summary}", flush=True)


if __name__ == "__main__":
    main()
