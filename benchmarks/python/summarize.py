#!/usr/bin/env python3
"""Prints a Markdown table of the runs in DIRECTORY, whose reports are DIRECTORY/<node>/<run>.json.

An undelivered witness, and every witness of a node without a report, has infinite latency.
"""

import argparse
import json
import math
import statistics
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

COLUMNS = [
    "run",
    "reports",
    "first block, last node (ms)",
    "later blocks, last node: median (range)",
    "later blocks, 2/3 of nodes: median",
    "CPU per block (ms)",
    "download ratio",
]


@dataclass(frozen=True)
class Report:
    index: int
    latencies_ms: list[float]
    cpu_ms_per_block: float
    download_ratio: float | None


def read_report(path: Path) -> Report:
    """A latency of null or below zero means that the witness was not delivered."""
    try:
        fields = json.loads(path.read_bytes())
        latencies_ms = [math.inf if value is None or value < 0 else value for value in fields["latency_ms"]]
        return Report(fields["index"], latencies_ms, fields["cpu_ms_per_block"], fields.get("download_ratio"))
    except (ValueError, KeyError, TypeError) as error:
        raise SystemExit(f"{path} is not a benchmark report: {error!r}") from error


def sort_block_latencies(reports: list[Report], receiver_count: int) -> list[list[float]]:
    """Returns, for each block, the latencies of all `receiver_count` receivers in ascending order."""
    missing = [math.inf] * (receiver_count - len(reports))
    return [sorted(block) + missing for block in zip(*(report.latencies_ms for report in reports), strict=True)]


def format_median(values: list[float], digit_count: int = 0) -> str:
    return f"{statistics.median(values):.{digit_count}f}" if values else "-"


def summarize_run(name: str, reports: list[Report], count: int) -> list[str]:
    """Returns the cells of one row. CPU and download ratio are medians over the receivers."""
    receivers = [report for report in reports if report.index != 0]
    indexes = {report.index for report in receivers}
    if len(indexes) < len(receivers) or not indexes <= set(range(count)):
        raise SystemExit(f"run {name!r} has a repeated index or one that is out of range: --count is {count}")
    blocks = sort_block_latencies(receivers, count - 1) or [[math.inf]]
    last_ms = [block[-1] for block in blocks[1:]]
    two_thirds_ms = [block[math.ceil(2 * len(block) / 3) - 1] for block in blocks[1:]]
    return [
        name,
        f"{len(receivers)}/{count - 1}",
        f"{blocks[0][-1]:.0f}",
        f"{format_median(last_ms)} ({min(last_ms):.0f} to {max(last_ms):.0f})" if last_ms else "-",
        format_median(two_thirds_ms),
        format_median([report.cpu_ms_per_block for report in receivers]),
        format_median([report.download_ratio for report in receivers if report.download_ratio is not None], 2),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--count", type=int, required=True, help="the number of nodes, including the producer")
    arguments = parser.parse_args()
    runs: dict[str, list[Path]] = defaultdict(list)
    for path in arguments.directory.glob("*/*.json"):
        runs[path.stem].append(path)
    if not runs:
        parser.error(f"no file matches {arguments.directory}/*/*.json")
    rows = [COLUMNS, ["---"] * len(COLUMNS)]
    for name, paths in sorted(runs.items()):
        # A node that failed leaves an empty file.
        rows.append(summarize_run(name, [read_report(path) for path in paths if path.stat().st_size], arguments.count))
    for row in rows:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
