#!/usr/bin/env python3
"""Times `witness-relay network report` in a roster of real relays on loopback addresses.

A fifth of the members is down: half of those refuse connections, and half accept them and stay silent.
Only the reporting relay has the roster. The others admit it, and form a tree, because the 50
connections of each would overload one machine. The output directory gets the last report.
"""

import argparse
import json
import os
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import cache
from http.client import HTTPConnection
from pathlib import Path

TOKEN = "benchmark"
REGIONS = ["eu-central", "us-east", "us-west", "ap-northeast", "ap-southeast", "sa-east"]
BLOCK_COUNT = 10
BLOCK_INTERVAL_S = 1
WITNESS_LEN = 64 << 10
RUN_COUNT = 3
START_TIMEOUT_S = 120
PRODUCER_INDEX = 0
REPORTER_INDEX = 1
CHILD_COUNT = 6


@cache
def allocate_address(index: int, is_api: bool) -> tuple[str, int]:
    """Return a free port on a loopback address that no other listener of this run has."""
    host = f"127.{201 + is_api}.{index // 250}.{index % 250 + 1}"
    with socket.create_server((host, 0)) as listener:
        return host, listener.getsockname()[1]


def call_api(index: int, method: str, path: str, body: object = None) -> None:
    """Repeat the request until the relay accepts it."""
    deadline = time.monotonic() + START_TIMEOUT_S
    content = body if body is None or isinstance(body, bytes) else json.dumps(body)
    while True:
        try:
            with closing(HTTPConnection(*allocate_address(index, True), timeout=30)) as connection:
                connection.request(method, path, content, {"Authorization": f"Bearer {TOKEN}"})
                response = connection.getresponse()
                if response.status == 200:
                    return
                error = response.read().decode()
        except ConnectionError as connection_error:
            error = str(connection_error)
        if time.monotonic() > deadline:
            raise RuntimeError(f"{method} {path} failed at member {index}: {error}")
        time.sleep(0.2)


def generate_key(binary: Path, path: Path) -> str:
    path.parent.mkdir(exist_ok=True)
    return subprocess.check_output([binary, "key", "generate", path], text=True).strip()


def format_address(index: int, is_api: bool = False) -> str:
    return "{}:{}".format(*allocate_address(index, is_api))


def is_running(index: int) -> bool:
    return index % 5 != 4


def write_files(binary: Path, root: Path, member_count: int) -> str:
    """Write the roster and each member's directory. Return the producer's public key."""
    indexes = range(member_count)
    identities = [generate_key(binary, root / str(index) / "identity.key") for index in indexes]
    roster = "".join(
        f"[[nodes]]\nidentity = '{identity}'\nname = 'relay-{index}'\nuplink_mbit = 1000\n"
        f"address = '{format_address(index)}'\nregion = '{REGIONS[index % len(REGIONS)]}'\n"
        for index, identity in enumerate(identities)
    )
    (root / "roster.toml").write_text("version = 1\n" + roster)
    tree = [index for index in indexes if is_running(index) and index != REPORTER_INDEX]
    peers: dict[int, list[str]] = {index: [] for index in indexes}
    for position, child in enumerate(tree[1:]):
        parent = tree[position // CHILD_COUNT]
        for first, second in ((child, parent), (parent, child)):
            peers[first].append(f"{identities[second]}@{format_address(second)}")
    for index in filter(is_running, indexes):
        topology = f"peers = {peers[index]}\nprivate_peers = ['{identities[REPORTER_INDEX]}']"
        if index == REPORTER_INDEX:
            topology = "roster_file = '../roster.toml'"
        (root / str(index) / "api.token").write_text(TOKEN)
        (root / str(index) / "config.toml").write_text(
            "chain_id = 'benchmark'\ndata_directory = 'data'\nidentity_key_file = 'identity.key'\n"
            f"producer_key_files = {['producer.key'] if index == PRODUCER_INDEX else []}\n"
            f"[network]\nlisten_address = '{format_address(index)}'\n{topology}\n"
            f"[api]\nlisten_address = '{format_address(index, is_api=True)}'\n"
            "[storage]\nmemory_cache_mib = 4\ndisk_cache_mib = 0\n[log]\nfilter = 'error'\n"
        )
    return generate_key(binary, root / str(PRODUCER_INDEX) / "producer.key")


def stop_processes(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def start_members(binary: Path, root: Path, member_count: int, stack: ExitStack) -> dict[int, int]:
    """Return the process ID of each running member."""
    process_ids = {}
    processes: list[subprocess.Popen[bytes]] = []
    stack.callback(stop_processes, processes)
    for index in range(member_count):
        if index % 10 == 4:
            stack.enter_context(socket.create_server(allocate_address(index, False), backlog=4096))
        elif is_running(index):
            process = subprocess.Popen([binary, "run"], cwd=root / str(index))
            processes.append(process)
            process_ids[index] = process.pid
    return process_ids


def read_cpu_ms(process_id: int, thread_name: str) -> float:
    threads = Path(f"/proc/{process_id}/task").iterdir()
    thread = next(it for it in threads if (it / "comm").read_text().strip() == thread_name)
    return int((thread / "schedstat").read_text().split()[0]) / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--member-count", type=int, default=1000)
    parser.add_argument("--output-directory", type=Path, default=Path("network-report-output"))
    arguments = parser.parse_args()
    binary, output_directory = arguments.binary.resolve(), arguments.output_directory.resolve()
    output_directory.mkdir(exist_ok=True)
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        producer = write_files(binary, root, arguments.member_count)
        process_ids = start_members(binary, root, arguments.member_count, stack)
        turn = {"first_height": 1, "last_height": 1000, "producer": producer}
        schedule = {"version": 1, "turns": [turn]}
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda it: call_api(it, "PUT", "/v1/schedule", schedule), process_ids))
            list(pool.map(lambda it: call_api(it, "GET", "/readyz"), process_ids))
        for height in range(1, BLOCK_COUNT + RUN_COUNT + 1):
            path = f"/v1/witnesses/{height}/{height:064x}"
            call_api(PRODUCER_INDEX, "PUT", path, os.urandom(WITNESS_LEN))
            if height <= BLOCK_COUNT:
                time.sleep(BLOCK_INTERVAL_S)
                continue
            # Directly after a publish, the report also waits for that block's deadline.
            cpu_ms = read_cpu_ms(process_ids[REPORTER_INDEX], "connector")
            started_at = time.monotonic()
            command = [str(binary), "network", "report", "--html", f"{output_directory}/report.html"]
            text = subprocess.check_output(command, cwd=root / str(REPORTER_INDEX), text=True)
            duration_s = time.monotonic() - started_at
            cpu_ms = read_cpu_ms(process_ids[REPORTER_INDEX], "connector") - cpu_ms
            print(f"{duration_s:.2f} s, connector CPU {cpu_ms:.0f} ms: {text.splitlines()[0]}")
            (output_directory / "report.txt").write_text(text)


if __name__ == "__main__":
    main()
