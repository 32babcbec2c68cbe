#!/usr/bin/env python3
"""Measures the relay's CPU time, latency and throughput on one machine, and prints them beside the roofline.

Each BUILD is a directory with `witness-relay` and the `witness-testnet` of the same commit. With the suffix
`:shared`, its validators read through shared memory. Several builds run alternately.
Needs root, iproute2, nftables and 8 cores. With 16, the forwarding relay has 8 to itself.
"""

import argparse
import gzip
import json
import math
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

CORE_COUNT = 8
NODE_COUNT = 8
BLOCK_COUNT = 8
# The first blocks grow the memory pools and the TCP windows.
WARM_UP_BLOCK_COUNT = 2
SCENARIO = """
seed = {seed}
groups = [{{ region = "eu", node_count = {node_count}, {link} }}]
topology.kind = "managed"
relay = {{ memory_cache_mib = 256, disk_cache_mib = 512 }}
[chain]
block_count = {block_count}
rotation_block_count = {block_count}
block_interval_ms = 1400
producer_indexes = [0]
execution_ms = 1
finality_lag_block_count = 2
witness_kib = [61440]
"""
# Runs a command with a loopback interface and a /dev/shm of its own. With small pages, tmpfs would
# cost the body writer ten times the CPU time of a disk.
SETUP = 'ip link set lo up && mount -t tmpfs -o huge=within_size tmpfs /dev/shm && exec "$@"'
ISOLATION = ["unshare", "--net", "--mount", "sh", "-c", SETUP, "sh"]

Figures = dict[str, float]


class Row(NamedTuple):
    key: str
    title: str
    roofline: str
    target: str


# docs/performance.md derives the roofline.
ROWS = [
    Row("receiver_cpu_ms", "Receiver CPU at 1 Gbit/s and an MTU of 1,500, ms per block", "68", "≤ 110"),
    Row("producer_cpu_ms", "Producer CPU, the same", "66", "≤ 100"),
    Row("validator_cpu_ms", "CPU of a validator that only hashes, the same", "18", ""),
    Row("capped_last_read_ms", "Last read, the same, ms", "544", ""),
    Row("last_read_ms", "Last read, 8 relays on 8 cores, uncapped, ms", "88", "≤ 120"),
    Row("mib_per_s", "MiB/s through one relay with 8 cores", "7,000", "≥ 2,000"),
    Row("forwarder_cpu_ms", "Its CPU, ms per block", "68", ""),
    Row("goodput_percent", "Goodput at 1.5 times that load, %", "100", "≥ 90"),
    Row("idle_cpu_ms", "Idle CPU with 400 peers, ms per second", "0", "≤ 20"),
]


class Run(NamedTuple):
    build: Path
    read_options: list[str]
    seed: int
    arguments: argparse.Namespace


def format_cores(cores: list[int]) -> str:
    return ",".join(map(str, cores))


def list_pids(runner_pid: int) -> dict[int, str]:
    """Returns the process ID of each node, and at -1 that of all validators."""
    pids = [pid for path in Path(f"/proc/{runner_pid}/task").glob("*/children") for pid in path.read_text().split()]
    matches = [(re.search(r"node-(\d+)", Path(f"/proc/{pid}/cmdline").read_text()), pid) for pid in pids]
    return {int(match[1]): pid for match, pid in matches if match} | {-1: str(runner_pid)}


def sample_cpu_ms(pids: dict[int, str]) -> Figures:
    """Returns the CPU time of the producer, the mean receiver and the mean validator, in all and by thread name."""
    times: Figures = defaultdict(float)
    for node, pid in pids.items():
        role, divisor = {-1: ("validator", NODE_COUNT), 0: ("producer", 1)}.get(node, ("receiver", NODE_COUNT - 1))
        # Unlike the sum of the threads, this includes those that have ended.
        tick_count = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
        times[f"{role}_cpu_ms"] += tick_count * 1000 / os.sysconf("SC_CLK_TCK") / divisor
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name = "api" if task.name == pid else (task / "comm").read_text().strip().rstrip("-0123456789")
                times[f"{role}.{name}"] += int((task / "schedstat").read_text().split()[0]) / 1e6 / divisor
            except (FileNotFoundError, ProcessLookupError):
                continue
    return times


def compute_last_read_ms(history_file: Path) -> float:
    """Returns the median block's time from the publish call to the last read, which is infinite if one is missing."""
    publish_ms: dict[int, float] = {}
    read_ms: dict[int, dict[int, float]] = defaultdict(dict)
    with gzip.open(history_file, "rt") as lines:
        for record in map(json.loads, lines):
            events = record["event"] if isinstance(record.get("event"), dict) else {}
            if event := events.get("publish_started"):
                publish_ms[event["block"]] = record["time_us"] / 1000
            elif (event := events.get("witness_read")) and event["client"] == "validator":
                read_ms[event["block"]][record["node"]] = record["time_us"] / 1000
    return statistics.median(
        max(read_ms[block].get(node, math.inf) for node in range(1, NODE_COUNT)) - publish_ms[block]
        for block in range(WARM_UP_BLOCK_COUNT, BLOCK_COUNT)
    )


def run_testnet(run: Run, backend: str, link: str) -> Figures:
    """The testnet's checker compares every read with the published witness."""
    with tempfile.TemporaryDirectory() as directory:
        scenario_file, output_directory = Path(directory, "scenario.toml"), Path(directory, "output")
        scenario = SCENARIO.format(seed=run.seed, node_count=NODE_COUNT, block_count=BLOCK_COUNT, link=link)
        scenario_file.write_text(scenario)
        cores = format_cores(sorted(os.sched_getaffinity(0))[:CORE_COUNT])
        command: list[str | Path] = [*ISOLATION, "taskset", "--cpu-list", cores, run.build / "witness-testnet"]
        command += [
            "run",
            scenario_file,
            "--backend",
            backend,
            "--output",
            output_directory,
            "--data-directory",
            directory,
        ]
        command += ["--relay-binary", run.build / "witness-relay", *run.read_options, *run.arguments.testnet_argument]
        samples, messages = [], []
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as runner:
            for line in runner.stderr or []:
                messages.append(line)
                match = re.match(r"\[(\d+)/\d+\] block", line)
                if match and int(match[1]) in (WARM_UP_BLOCK_COUNT, BLOCK_COUNT - 1):
                    samples.append(sample_cpu_ms(list_pids(runner.pid)))
        if not (output_directory / "report.json").exists():
            sys.exit(f"{run.build}: the testnet failed:\n{''.join(messages[-8:])}")
        for violation in json.loads((output_directory / "report.json").read_text())["violations"]:
            if violation["rule"] != "missed_deadline":
                sys.exit(f"{run.build}: {violation}")
        measured_count = BLOCK_COUNT - 1 - WARM_UP_BLOCK_COUNT
        figures = {key: (cpu_ms - samples[0][key]) / measured_count for key, cpu_ms in sorted(samples[1].items())}
        return figures | {"last_read_ms": compute_last_read_ms(output_directory / "history-0.jsonl.gz")}


def measure_cpu(run: Run) -> Figures:
    figures = run_testnet(run, "netns", "uplink_mbit = 1000, downlink_mbit = 1000")
    return {f"capped_{key}" if key == "last_read_ms" else key: value for key, value in figures.items()}


def measure_latency(run: Run) -> Figures:
    figures = run_testnet(run, "local", "claimed_uplink_mbit = 10000")
    return {key if key == "last_read_ms" else f"uncapped_{key}": value for key, value in figures.items()}


def run_benchmark_part(run: Run, part: str, cores: list[int], *options: str) -> Figures:
    command = [*ISOLATION, "taskset", "--cpu-list", format_cores(cores), run.arguments.benchmark_binary]
    command += [run.build / "witness-relay", "--parts", part, "--data-directory", "/dev/shm", *options]
    command += run.read_options
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    return dict(json.loads(result.stdout)) if result.returncode == 0 else sys.exit(f"{run.build}: {part} failed")


def measure_throughput(run: Run) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    other_cores = cores[CORE_COUNT:] if len(cores) >= 2 * CORE_COUNT else cores
    return run_benchmark_part(run, "throughput", other_cores, "--relay-cores", format_cores(cores[:CORE_COUNT]))


def measure_idle(run: Run) -> Figures:
    return run_benchmark_part(run, "idle", sorted(os.sched_getaffinity(0)))


PARTS: dict[str, Callable[[Run], Figures]] = {
    "cpu": measure_cpu,
    "latency": measure_latency,
    "throughput": measure_throughput,
    "idle": measure_idle,
}


def format_table(results: dict[str, dict[str, list[float]]]) -> str:
    """A cell has the median and the range of the runs. After the first build, it also has the ratio to that one."""
    lines = [["Measure", "Roofline", "Target", *results], ["---", *["--:"] * (2 + len(results))]]
    for row in ROWS:
        columns = [figures[row.key] for figures in results.values() if row.key in figures]
        cells = [f"{statistics.median(values):,.0f} ({min(values):,.0f} to {max(values):,.0f})" for values in columns]
        for index in range(1, len(columns)):
            cells[index] += f", {statistics.median(columns[index]) / statistics.median(columns[0]):.2f} times"
        if cells:
            lines.append([row.title, row.roofline, row.target, *cells])
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", metavar="BUILD", nargs="+")
    parser.add_argument("--part", action="append", choices=PARTS, help="repeatable; the default is all")
    parser.add_argument("--repeat-count", type=int, default=3, help="the runs of each part and build (default 3)")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first run; each repetition adds 1")
    parser.add_argument("--benchmark-binary", type=Path, help="default: witness-api-benchmark of the last BUILD")
    parser.add_argument("--testnet-argument", action="append", default=[], help="passed to witness-testnet; repeatable")
    arguments = parser.parse_args()
    directories = {build: Path(build.removesuffix(":shared")).resolve() for build in arguments.builds}
    arguments.benchmark_binary = (
        arguments.benchmark_binary or directories[arguments.builds[-1]] / "witness-api-benchmark"
    )

    results: dict[str, dict[str, list[float]]] = {build: defaultdict(list) for build in arguments.builds}
    for part in arguments.part or PARTS:
        for index in range(arguments.repeat_count):
            for build in arguments.builds:
                read_options = ["--shared-memory"] if build.endswith(":shared") else []
                figures = PARTS[part](Run(directories[build], read_options, arguments.seed + index, arguments))
                shown = {key: round(value, 1) for key, value in figures.items() if value >= 0.5}
                print(part, build, json.dumps(shown), file=sys.stderr)
                for key, value in figures.items():
                    results[build][key].append(value)
    print(format_table(results))


if __name__ == "__main__":
    main()
