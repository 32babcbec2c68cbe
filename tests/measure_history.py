#!/usr/bin/env python3
"""Measures a long retention and the syncs from it, with real relays on this machine.

It needs a release build, 2 GiB of disk and a few minutes. docs/performance.md has the figures.
"""

import argparse
import json
import random
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from relay import (
    TIMEOUT_S,
    Network,
    Relay,
    build_header,
    build_schedule,
    format_block,
    wait_until,
)

MIB = 1 << 20
BATCH_LEN = 500
LARGE_WITNESS_LEN = 60 * MIB
# More than the memory cache holds.
LARGE_WITNESS_COUNT = 6


def generate_witness(height: int, witness_len: int) -> bytes:
    return random.Random(height).randbytes(witness_len)


def publish_blocks(relays: list[Relay], heights: range, witness_len: int) -> None:
    """Publish at the first of `relays`. All of them get the headers, and then finality."""
    producer = relays[0]
    for relay in relays:
        relay.call("POST", "/v1/headers", [build_header(it, producer.producer) for it in heights])

    def publish_block(height: int) -> None:
        path = f"/v1/witnesses/{format_block(height)}"
        producer.call("PUT", path, generate_witness(height, witness_len))
        for relay in relays[1:]:
            relay.call("GET", f"{path}?timeout_ms={TIMEOUT_S * 1000}")

    with ThreadPoolExecutor(1 if witness_len > MIB else 16) as executor:
        list(executor.map(publish_block, heights))
    for relay in relays:
        relay.call("PUT", "/v1/finalized", {"height": heights[-1]})


def read_range(relay: Relay, producer: str, heights: range, witness_len: int) -> float:
    """Return the seconds that `POST /v1/sync` takes. The bytes are compared afterwards."""
    headers = [build_header(height, producer) for height in heights]
    body = json.dumps({"first_height": heights[0], "last_height": heights[-1], "headers": headers})
    # The buffers' pages are touched before the clock starts.
    witnesses = [bytearray(b"\1") * witness_len for _ in heights]
    start_time = time.monotonic()
    with closing(HTTPConnection(relay.api_address, timeout=TIMEOUT_S)) as connection:
        connection.request("POST", "/v1/sync", body, {"Authorization": f"Bearer {relay.token}"})
        response = connection.getresponse()
        for height, witness in zip(heights, witnesses, strict=True):
            line = json.loads(response.readline())
            assert line.get("height") == height, line
            assert response.readinto(witness) == witness_len
    duration_s = time.monotonic() - start_time
    for height, witness in zip(heights, witnesses, strict=True):
        assert witness == generate_witness(height, witness_len), f"height {height} has other bytes"
    return duration_s


def describe_memory(relay: Relay) -> str:
    assert relay.process is not None
    status = Path(f"/proc/{relay.process.pid}/status").read_text()
    peak_kib, resident_kib = re.findall(r"Vm(?:HWM|RSS):\s*(\d+)", status)
    return f"{int(resident_kib) >> 10} MiB resident, {int(peak_kib) >> 10} MiB at the peak"


def measure_history(network: Network, block_count: int, witness_len: int) -> None:
    producer, holder, *joiners = network.add_relays(5)
    for relay in (producer, holder):
        relay.settings["storage.retention_blocks"] = block_count + 2 * LARGE_WITNESS_COUNT
    network.start()
    for relay in joiners:
        relay.stop()
    for first_height in range(1, block_count + 1, BATCH_LEN):
        heights = range(first_height, min(first_height + BATCH_LEN, block_count + 1))
        publish_blocks([producer, holder], heights, witness_len)
    large_heights = range(block_count + 1, block_count + 1 + LARGE_WITNESS_COUNT)
    publish_blocks([producer, holder], large_heights, LARGE_WITNESS_LEN)
    print(f"{block_count} stored, and a full memory cache: {describe_memory(holder)}")

    holder.stop()
    holder.start()
    holder.wait_until_ready()
    print(f"restart: ready in {time.monotonic() - holder.start_time:.2f} s")
    assert holder.get_json("/v1/status")["oldest_height"] == 1
    for _ in range(3):
        duration_s = read_range(holder, producer.producer, large_heights, LARGE_WITNESS_LEN)
        print(f"from disk: {LARGE_WITNESS_COUNT * LARGE_WITNESS_LEN / MIB / duration_s:.0f} MiB/s")
    later_heights = range(large_heights.stop, large_heights.stop + LARGE_WITNESS_COUNT)
    publish_blocks([producer, holder], later_heights, LARGE_WITNESS_LEN)
    print(f"after the restart, with a full memory cache: {describe_memory(holder)}")

    turns = [{**turn, "version": 1} for turn in build_schedule(producer.producer)["turns"]]
    # The last joiner sends the chain's finality instead of its own progress.
    counts = [block_count // 10, block_count, min(block_count, 256)]
    for relay, count in zip(joiners, counts, strict=True):
        heights = range(block_count + 1 - count, block_count + 1)
        finalized_height = later_heights[-1] if relay is joiners[-1] else heights[0] - 1
        relay.start()
        view = {"epoch": 0, "turns": turns, "finalized_height": finalized_height}
        relay.call("PUT", "/v1/chain", view)
        wait_until(lambda: relay.get_json("/v1/status")["ready"], "it is ready")  # noqa: B023
        ready_s = time.monotonic() - relay.start_time
        duration_s = read_range(relay, producer.producer, heights, witness_len)
        print(
            f"sync of {count} above finality {finalized_height}: ready in {ready_s:.2f} s, "
            f"{count / duration_s:.0f} a second, {describe_memory(relay)}"
        )
        for node in (producer, holder, relay):
            counters = node.get_json("/v1/status")["counters"]
            print(f"  {node.directory.name}: {counters['useless_bytes_received']} useless bytes")
        relay.stop()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--block-count", type=int, default=64_000)
    parser.add_argument("--witness-kib", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory))
        try:
            measure_history(network, arguments.block_count, arguments.witness_kib << 10)
        finally:
            for relay in network.relays:
                relay.kill()


if __name__ == "__main__":
    main()
