#!/usr/bin/env python3
"""Draws NAME.svg from each NAME.csv in DIRECTORY. An undelivered witness has the latency `inf`."""

import argparse
import csv
import math
from collections.abc import Callable
from pathlib import Path

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullLocator
from matplotlib.typing import RcKeyType

DEADLINE_MS = 1500
BLUE, ORANGE, GREEN, RED, GRAY = "#0072b2", "#e69f00", "#009e73", "#c0392b", "#555555"
STYLE: dict[RcKeyType, object] = {
    "axes.axisbelow": True,
    "axes.spines.right": False,
    "axes.spines.top": False,
    "axes.titlelocation": "left",
    "axes.titlesize": 11,
    "font.size": 9,
    "grid.color": "#e5e5e5",
    "legend.frameon": False,
    "lines.markersize": 4,
    "svg.fonttype": "none",
    "svg.hashsalt": "witness-relay",
    "text.parse_math": False,
}

Rows = list[dict[str, str]]


def get_numbers(rows: Rows, column: str) -> list[float]:
    return [float(row[column]) for row in rows]


def format_size(size_kib: float) -> str:
    return f"{size_kib:g} KiB" if size_kib < 1024 else f"{size_kib / 1024:g} MiB"


def draw_latency_lines(axes: Axes, rows: Rows, x_column: str, series: dict[str, tuple[str, str]]) -> None:
    """`series` maps a column to its label and color. The floor is always drawn."""
    x_values = get_numbers(rows, x_column)
    for column, (label, color) in series.items():
        latencies_ms = get_numbers(rows, column)
        axes.plot(x_values, latencies_ms, "o-", color=color, label=label)
        for x_value, latency_ms in zip(x_values, latencies_ms, strict=True):
            if math.isinf(latency_ms):
                axes.text(x_value, 0.95, "never", color=RED, ha="center", transform=axes.get_xaxis_transform())
    axes.plot(x_values, get_numbers(rows, "floor_ms"), ":", color=GRAY, label="floor")
    axes.axhline(DEADLINE_MS, color=RED, linestyle="--", label="deadline")
    axes.set_ylabel("ms from the publish call")
    axes.grid(axis="y")


def draw_growth(axes: Axes, rows: Rows, x_column: str, format_tick: Callable[[float], str]) -> None:
    draw_latency_lines(axes, rows, x_column, {"worst_ms": ("worst block", ORANGE), "median_ms": ("median", BLUE)})
    ticks = get_numbers(rows, x_column)
    axes.set_xscale("log")
    axes.set_xticks(ticks, [format_tick(tick) for tick in ticks])
    axes.xaxis.set_minor_locator(NullLocator())


def draw_bars(axes: Axes, rows: Rows) -> None:
    """Draws a row's worst block behind its median. An infinite bar ends at the edge."""
    medians_ms, worsts_ms = get_numbers(rows, "median_ms"), get_numbers(rows, "worst_ms")
    end_ms = 1.2 * max(value for value in [DEADLINE_MS, *medians_ms, *worsts_ms] if math.isfinite(value))
    positions = range(len(rows))
    if isinstance(axes.figure, Figure):
        axes.figure.set_figheight(1.8 + 0.2 * len(rows))
    axes.barh(positions, [min(value, end_ms) for value in worsts_ms], 0.6, color=ORANGE, label="worst block")
    axes.barh(positions, [min(value, end_ms) for value in medians_ms], 0.6, color=BLUE, label="median")
    axes.scatter(get_numbers(rows, "floor_ms"), positions, 170, "black", marker="|", label="floor")
    axes.axvline(DEADLINE_MS, color=RED, linestyle="--", label="deadline")
    for position, median_ms, worst_ms in zip(positions, medians_ms, worsts_ms, strict=True):
        axes.text(end_ms, position, f"  {median_ms:,.0f} / {worst_ms:,.0f}", va="center")
    axes.set_yticks(positions, [row["label"] for row in rows])
    axes.set(xlim=(0, end_ms), ylim=(len(rows) - 0.5, -0.5), xlabel="ms until the last node has the witness")
    axes.grid(axis="x")


def draw_node_counts(axes: Axes, rows: Rows) -> None:
    draw_growth(axes, rows, "node_count", "{:,.0f}".format)
    axes.set(title="Latency by node count (simulated, 60 MiB)", xlabel="nodes", ylim=(0, None))


def draw_witness_sizes(axes: Axes, rows: Rows) -> None:
    draw_growth(axes, rows, "size_kib", format_size)
    axes.set(title="Latency by witness size (simulated, 1,000 nodes)", xlabel="witness size", yscale="log")
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter("{x:,.0f}")
    axes.yaxis.set_minor_formatter("")


def draw_run(axes: Axes, rows: Rows, label: str) -> None:
    """Draws the blocks of the run `label`, and shades those that have fewer due nodes than others."""
    rows = [row for row in rows if row["label"] == label]
    if not rows:
        raise ValueError(f"it has no rows with the label {label!r}")
    series = {"last_node_ms": ("last validator", BLUE), "two_thirds_ms": ("2/3 of validators", GREEN)}
    draw_latency_lines(axes, rows, "index", series)
    due_counts = get_numbers(rows, "due_node_count")
    legend_label = "some nodes not due"
    for index, due_count in zip(get_numbers(rows, "index"), due_counts, strict=True):
        if due_count < max(due_counts):
            axes.axvspan(index - 0.5, index + 0.5, color=ORANGE, alpha=0.2, linewidth=0, label=legend_label)
            legend_label = ""
    axes.set(xlabel="block", ylim=(0, None))


def draw_blocks(axes: Axes, rows: Rows) -> None:
    draw_run(axes, rows, "reference")
    axes.set_title("Latency of each block (simulated, 1,000 nodes, 60 MiB)")


def draw_host_blocks(axes: Axes, rows: Rows) -> None:
    draw_run(axes, rows, "801/large")
    axes.set_title("Latency of each block (801 real hosts, 60 MiB)")


def draw_cases(axes: Axes, rows: Rows) -> None:
    """Draws the cases on the reference network; the others have other node counts or sizes."""
    draw_bars(axes, [row for row in rows if not row["label"].startswith("hosts/")])
    axes.set_title("Faults and hard cases (simulated, 1,000 nodes)")


def draw_systems(axes: Axes, rows: Rows) -> None:
    draw_bars(axes, rows)
    axes.set_title("Systems on 65 real hosts (60 MiB, 1 Gbit/s)")


PLOTS = {
    "blocks": draw_blocks,
    "cases": draw_cases,
    "host-blocks": draw_host_blocks,
    "node-counts": draw_node_counts,
    "systems": draw_systems,
    "witness-sizes": draw_witness_sizes,
}


def draw_plot(csv_path: Path) -> None:
    """Writes the SVG beside `csv_path`. The same rows give the same bytes."""
    with rc_context(STYLE):
        figure = Figure(figsize=(8, 4.2), layout="constrained")
        try:
            with csv_path.open(newline="", encoding="utf-8-sig") as file:
                rows = list(csv.DictReader(file, restval=""))
            if not rows:
                raise ValueError("it has no rows")
            PLOTS[csv_path.stem](figure.add_subplot(), rows)
        except KeyError as error:
            raise SystemExit(f"{csv_path} lacks the column {error}") from error
        except (OSError, ValueError) as error:
            raise SystemExit(f"cannot draw {csv_path}: {error}") from error
        figure.legend(loc="outside lower center", ncols=5)
        figure.savefig(csv_path.with_suffix(".svg"), metadata={"Date": None, "Creator": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    for name in PLOTS:
        draw_plot(directory / f"{name}.csv")


if __name__ == "__main__":
    main()
