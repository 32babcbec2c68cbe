#!/usr/bin/env python3
"""Measures mass restarts of real relays on one machine, and prints one line for each run.

Each BUILD is a directory with `witness-relay` and the `witness-testnet` of the same commit. Several builds
run alternately. 1,000 relays need 32 idle cores and 64 GiB of memory.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from itertools import pairwise
from pathlib import Path

SCENARIO = """
seed = {seed}
groups = [{groups}]
relay = {{ memory_cache_mib = 16{disk_cache_setting} }}
chain.header_delay_ms = {{ min = 0, max = 100 }}
"""
PARTS = {
    # A fifth of the nodes pauses, and then a fifth crashes, each for 3.5 s.
    "fifth": """
chain.block_count = 12
chain.rotation_block_count = 3
chain.witness_kib = [5120]
faults = [
  {{ kind = "pause", at_ms = 6050, duration_ms = 3500, nodes.fraction = 0.2 }},
  {{ kind = "crash", at_ms = 12050, duration_ms = 3500, nodes.fraction = 0.2 }},
]
""",
    # Every node but the producer crashes for 1 s.
    "all": """
chain.block_count = 2
chain.block_interval_ms = {restart_interval_ms}
chain.producer_indexes = [0]
chain.witness_kib = [64]
faults = [{{ kind = "crash", at_ms = 2000, duration_ms = 1000, nodes.indexes = {receiver_indexes} }}]
""",
}
REGION_SHARES = {"a": 0.5, "b": 0.3, "c": 0.2}


def format_scenario(arguments: argparse.Namespace, node_count: int, seed: int) -> str:
    groups = [
        f'{{ region = "{region}", node_count = {round(share * node_count)}, claimed_uplink_mbit = 1000 }}'
        for region, share in REGION_SHARES.items()
    ]
    return (SCENARIO + PARTS[arguments.part]).format(
        seed=seed,
        disk_cache_setting=f", disk_cache_mib = {arguments.disk_cache_mib}" if arguments.disk_cache_mib else "",
        groups=", ".join(groups),
        restart_interval_ms=4000 + 15 * node_count,
        receiver_indexes=list(range(1, node_count)),
    )


def read_busy_s() -> float:
    """Returns the CPU time that the cores of this process have spent on anything."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row[1:] for line in Path("/proc/stat").read_text().splitlines() if (row := line.split())[0] in names]
    return sum(int(row[index]) for row in rows for index in (0, 1, 2, 5, 6)) / os.sysconf("SC_CLK_TCK")


def list_ready_delays_s(log_directory: Path, restart_time: float) -> list[float]:
    lines = (line for path in log_directory.iterdir() for line in path.read_text().splitlines())
    times = (datetime.fromisoformat(line.split()[0]).timestamp() for line in lines if "caught up and ready" in line)
    return sorted(ready_time - restart_time for ready_time in times if ready_time > restart_time)


def measure_run(build: Path, scenario: str) -> str:
    with tempfile.TemporaryDirectory() as directory:
        scenario_file, output_directory = Path(directory, "scenario.toml"), Path(directory, "output")
        scenario_file.write_text(scenario)
        command: list[str | Path] = [build / "witness-testnet", "run", scenario_file, "--output", output_directory]
        command += ["--relay-binary", build / "witness-relay", "--data-directory", directory]
        messages, busy_samples, restart_time, restart_count = [], [], 0.0, 0
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as runner:
            for line in runner.stderr or []:
                messages.append(line)
                if match := re.search(r"\(crash\) ends at (\d+) nodes", line):
                    restart_time, restart_count = time.time(), int(match[1])
                elif re.match(r"\[\d+/\d+\] block", line):
                    busy_samples.append((time.monotonic(), read_busy_s()))
        if not (output_directory / "report.json").exists():
            sys.exit(f"{build}: the testnet failed:\n{''.join(messages[-8:])}")
        report = json.loads((output_directory / "report.json").read_text())
        delays_s = list_ready_delays_s(output_directory / "logs", restart_time)
    figures = {
        "ready_count": f"{len(delays_s)}/{restart_count}",
        "last_ready_s": round(max(delays_s, default=float("inf")), 1),
        "last_read_ms": [round(it) if (it := block["last_node_ms"]) else "inf" for block in report["blocks"]],
        "violated_rules": sorted({violation["rule"] for violation in report["violations"]}),
    }
    if len(busy_samples) > 2:
        intervals = pairwise(busy_samples)
        figures["busy_core_counts"] = [round((end[1] - start[1]) / (end[0] - start[0])) for start, end in intervals]
        for key in ("cpu_ms_per_block", "validator_cpu_ms_per_block", "download_ratio"):
            figures[key] = round(report[key] or 0, 2)
    return json.dumps(figures, separators=(",", ":"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("builds", metavar="BUILD", nargs="+", type=Path)
    parser.add_argument("--part", choices=PARTS, default="fifth", help="the nodes that restart (default fifth)")
    parser.add_argument("--node-count", type=int, nargs="+", default=[1000], help="multiples of 10, from 100")
    parser.add_argument("--disk-cache-mib", type=int, help="of each relay; by default they share 4 GiB")
    parser.add_argument("--repeat-count", type=int, default=3, help="the runs of each size and build (default 3)")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the first run; each repetition adds 1")
    arguments = parser.parse_args()
    for node_count in arguments.node_count:
        for seed in range(arguments.seed, arguments.seed + arguments.repeat_count):
            scenario = format_scenario(arguments, node_count, seed)
            for build in arguments.builds:
                print(build, node_count, measure_run(build.resolve(), scenario), flush=True)


if __name__ == "__main__":
    main()
