#!/usr/bin/env python3
"""Prints the README's plot of delivery times as SVG, from docs/host-blocks.csv."""

import csv
import math
import re
import statistics
from pathlib import Path

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
RELAY_COLOR, OTHER_COLOR, DEADLINE_COLOR = "#0969da", "#6e7781", "#cf222e"
# The label, the pattern of the `specification` column, and the color of each row.
CASES = [
    ("witness-relay", r"6495722d targets/hosts-500 seed=.*", RELAY_COLOR),
    ("witness-relay, 20% fail", r"6495722d targets/hosts-500-faults seed=[1-3].*", RELAY_COLOR),
    ("Bare relay", r"bare-relay .*", OTHER_COLOR),
    ("libtorrent, other hosts", r"libtorrent .*", OTHER_COLOR),
    ("gossipsub, other hosts", r"gossipsub-node .*", OTHER_COLOR),
]
DEADLINE_MS = 1500
# The axis is logarithmic, from the first tick to the last.
TICKS_MS = [500, 1000, 2000, 4000, 8000]
WIDTH, LEFT, RIGHT, TOP, ROW_HEIGHT = 800, 170, 650, 62, 42
BOTTOM = TOP + ROW_HEIGHT * len(CASES)
MEDIAN_X, LATE_COUNT_X = 715, WIDTH - 16


def read_times_ms(pattern: str, column: str) -> list[float]:
    """Returns `column` of each block whose specification matches `pattern`."""
    with (DOCS_DIRECTORY / "host-blocks.csv").open() as file:
        return [float(row[column]) for row in csv.DictReader(file) if re.fullmatch(pattern, row["specification"])]


def compute_x(time_ms: float) -> float:
    first_ms, last_ms = TICKS_MS[0], TICKS_MS[-1]
    if not first_ms <= time_ms <= last_ms:
        raise ValueError(f"time_ms {time_ms} is outside the axis, which spans {first_ms} to {last_ms}")
    return round(LEFT + (RIGHT - LEFT) * math.log(time_ms / first_ms, last_ms / first_ms), 1)


def draw_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#1f2328") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_vertical_line(time_ms: float, color: str) -> str:
    return f'<path d="M{compute_x(time_ms)} {TOP}V{BOTTOM}" stroke="{color}"/>'


def draw_dots(y: float, times_ms: list[float], style: str) -> list[str]:
    # The vertical offsets keep equal times apart.
    return [
        f'<circle cx="{compute_x(time_ms)}" cy="{y + index % 5 * 5 - 10}" r="2.4" {style}/>'
        for index, time_ms in enumerate(times_ms)
    ]


def draw_case(y: float, label: str, pattern: str, color: str) -> list[str]:
    times_ms = read_times_ms(pattern, "last_node_ms")
    late_count = sum(time_ms > DEADLINE_MS for time_ms in times_ms)
    return [
        draw_text(LEFT - 10, y + 5, label, "end"),
        *draw_dots(y, read_times_ms(pattern, "two_thirds_ms"), f'fill="none" stroke="{color}" opacity="0.5"'),
        *draw_dots(y, times_ms, f'fill="{color}"'),
        draw_text(MEDIAN_X, y + 5, f"{statistics.median(times_ms) / 1000:.2f} s", "end"),
        draw_text(LATE_COUNT_X, y + 5, f"{late_count} of {len(times_ms)}", "end"),
    ]


def draw_plot() -> str:
    height = BOTTOM + 56
    legend = "Each block has a filled dot for the last node, and a hollow one for two thirds of the nodes."
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" viewBox="0 0 {WIDTH} {height}"'
        ' font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
        draw_text(WIDTH / 2, 24, "Time to deliver 60 MiB to 500 virtual machines in six regions (logarithmic axis)"),
        draw_text(compute_x(DEADLINE_MS), TOP - 8, "deadline, 1.5 s", color=DEADLINE_COLOR),
        draw_text(MEDIAN_X, TOP - 8, "last: median", "end"),
        draw_text(LATE_COUNT_X, TOP - 8, "late", "end"),
        draw_text(WIDTH / 2, BOTTOM + 44, legend, color=OTHER_COLOR),
    ]
    for tick_ms in TICKS_MS:
        elements.append(draw_vertical_line(tick_ms, "#e1e4e8"))
        elements.append(draw_text(compute_x(tick_ms), BOTTOM + 18, f"{tick_ms / 1000:g} s"))
    for index, case in enumerate(CASES):
        elements += draw_case(TOP + (index + 0.5) * ROW_HEIGHT, *case)
    return "\n".join([*elements, draw_vertical_line(DEADLINE_MS, DEADLINE_COLOR), "</svg>\n"])


if __name__ == "__main__":
    print(draw_plot(), end="")
