#!/usr/bin/env python3
"""Prints a Markdown table of the runs of run_series.py, whose outputs are DIRECTORY/<host>/<run>/.

Each history is checked by the build that recorded it. DIRECTORY/reports/<run>/ receives the reports, and
DIRECTORY/blocks.csv every block. Times are milliseconds; an undelivered witness has infinite latency.
"""

import argparse
import csv
import json
import math
import statistics
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass, fields
from pathlib import Path

from series import REFERENCE_SETUP_S, Table
from summarize import read_report, sort_block_latencies

DEADLINE_MS = 1500
COLUMNS = [
    *("Run", "Hosts", "Blocks", "Median", "Worst", "2/3 of nodes", "Held", "Late blocks", "Violations"),
    *("Relay CPU", "Validator CPU", "Host CPU", "Steal", "RSS MiB", "Download", "Padding", "Busiest upload"),
]


@dataclass(frozen=True)
class Block:
    index: int
    last_node_ms: float
    two_thirds_ms: float
    last_held_ms: float
    last_node: int | None = None
    witness_len: int | None = None


@dataclass(frozen=True)
class Result:
    blocks: list[Block]
    # The figures that the system reports, under the keys of report.json.
    usage: Table


def check_histories(program: Path, run_directories: list[Path], report_directory: Path) -> Result:
    report_path = report_directory / "report.json"
    report_path.unlink(missing_ok=True)
    command: list[str | Path] = [program, "check", *run_directories, "--output", report_directory]
    check = subprocess.run(command, capture_output=True, text=True, check=False)
    if not report_path.exists():
        print(f"run {report_directory.name} has no report: {check.stderr}", file=sys.stderr)
        return Result([], {})
    (report_directory / "report.txt").write_text(check.stdout)
    return convert_report(json.loads(report_path.read_bytes()))


def convert_report(report: Table) -> Result:
    def convert_block(block: Table) -> Block:
        last_ms, two_thirds_ms, held_ms = (
            math.inf if block[key] is None else block[key] for key in ("last_node_ms", "two_thirds_ms", "last_held_ms")
        )
        return Block(block["index"], last_ms, two_thirds_ms, held_ms, block["last_node"], block["witness_len"])

    blocks = [convert_block(block) for block in report["blocks"] if block["due_node_count"]]
    return Result(blocks, report | {"violation_count": len(report["violations"])})


def merge_node_reports(run_directories: list[Path], node_count: int) -> Result:
    paths = [directory / "node.json" for directory in run_directories]
    # A node that failed leaves an empty file.
    receivers = [report for report in (read_report(path) for path in paths if path.stat().st_size) if report.index]
    blocks = [
        Block(index, latencies_ms[-1], latencies_ms[math.ceil(2 * len(latencies_ms) / 3) - 1], latencies_ms[-1])
        for index, latencies_ms in enumerate(sort_block_latencies(receivers, node_count - 1))
    ]
    keys = ("cpu_ms_per_block", "download_ratio") if receivers else ()
    return Result(blocks, {key: statistics.mean(getattr(report, key) for report in receivers) for key in keys})


def format_row(hosts: list[Table], result: Result) -> list[str]:
    """Latencies are medians over the blocks, and CPU times are means over the hosts, per block."""

    def format_latency(key: str) -> str:
        return f"{statistics.median_high([getattr(block, key) for block in result.blocks] or [math.inf]):.0f}"

    def format_usage(key: str, digit_count: int = 0) -> str:
        return "" if result.usage.get(key) is None else f"{result.usage[key]:.{digit_count}f}"

    def format_cpu(key: str) -> str:
        return f"{statistics.mean(host['cpu_ms_per_block'][key] for host in hosts):.0f}"

    return [
        hosts[0]["specification"],
        f"{sum(host['exit_code'] == 0 for host in hosts)}/{hosts[0]['node_count']}",
        str(len(result.blocks)),
        format_latency("last_node_ms"),
        f"{max((block.last_node_ms for block in result.blocks), default=math.inf):.0f}",
        format_latency("two_thirds_ms"),
        format_latency("last_held_ms"),
        str(sum(block.last_node_ms > DEADLINE_MS for block in result.blocks)),
        format_usage("violation_count"),
        format_usage("cpu_ms_per_block"),
        "" if hosts[0]["system"] in REFERENCE_SETUP_S else format_cpu("process"),
        format_cpu("host"),
        format_cpu("steal"),
        format_usage("max_rss_mib"),
        *(format_usage(key, 2) for key in ("download_ratio", "padding_ratio", "max_upload_ratio")),
    ]


def evaluate_run(run_directories: list[Path], options: argparse.Namespace) -> tuple[list[Table], Result]:
    hosts = [json.loads((directory / "host.json").read_bytes()) for directory in run_directories]
    system = hosts[0]["system"]
    if system in REFERENCE_SETUP_S:
        return hosts, merge_node_reports(run_directories, hosts[0]["node_count"])
    report_directory = options.directory / "reports" / run_directories[0].name
    return hosts, check_histories(options.programs / system / "witness-testnet", run_directories, report_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--programs", type=Path, required=True, help="the directory of the built programs")
    options = parser.parse_args()
    runs: dict[str, list[Path]] = defaultdict(list)
    for path in sorted(options.directory.glob("*/*/host.json"), key=lambda path: path.parent.name):
        runs[path.parent.name].append(path.parent)
    if not runs:
        parser.error(f"no file matches {options.directory}/*/*/host.json")
    with ThreadPoolExecutor(4) as pool:
        results = list(pool.map(lambda directories: evaluate_run(directories, options), runs.values()))
    for row in [COLUMNS, ["---"] * len(COLUMNS), *(format_row(*result) for result in results)]:
        print(f"| {' | '.join(row)} |")
    with (options.directory / "blocks.csv").open("w", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(["run", "specification", *(field.name for field in fields(Block))])
        for name, (hosts, result) in zip(runs, results, strict=True):
            writer.writerows([name, hosts[0]["specification"], *astuple(block)] for block in result.blocks)


if __name__ == "__main__":
    main()
