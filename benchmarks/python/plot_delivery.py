#!/usr/bin/env python3
"""Prints the README's plot of delivery times as SVG, from docs/host-blocks.csv."""

import csv
import re
import statistics
from pathlib import Path

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
RELAY_COLOR, OTHER_COLOR, DEADLINE_COLOR = "#0969da", "#6e7781", "#cf222e"
# The label, the pattern of the `specification` column, and the color of each row.
CASES = [
    ("Bare relay", r"bare-relay 97/roster", OTHER_COLOR),
    ("witness-relay", r"78af703 97/roster seed=\d+", RELAY_COLOR),
    ("witness-relay, 20% fail", r"78af703 97/roster-faults seed=\d+", RELAY_COLOR),
    ("gossipsub", r"gossipsub-node 97/roster .*", OTHER_COLOR),
    ("libtorrent", r"libtorrent 97/roster .*", OTHER_COLOR),
]
DEADLINE_MS, AXIS_MS_MAX, TICK_MS = 1500, 3000, 500
WIDTH, LEFT, RIGHT, TOP, ROW_HEIGHT = 760, 180, 670, 62, 38
BOTTOM = TOP + ROW_HEIGHT * len(CASES)


def read_times_ms(pattern: str) -> list[float]:
    """Returns `last_node_ms` of each block with 2 cores whose specification matches `pattern`."""
    with (DOCS_DIRECTORY / "host-blocks.csv").open() as file:
        rows = [row for row in csv.DictReader(file) if row["core_count"] == "2"]
    return [float(row["last_node_ms"]) for row in rows if re.fullmatch(pattern, row["specification"])]


def compute_x(time_ms: float) -> float:
    if not 0 <= time_ms <= AXIS_MS_MAX:
        raise ValueError(f"time_ms {time_ms} is outside the axis, which ends at {AXIS_MS_MAX}")
    return round(LEFT + (RIGHT - LEFT) * time_ms / AXIS_MS_MAX, 1)


def draw_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#1f2328") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def draw_vertical_line(time_ms: float, color: str) -> str:
    return f'<path d="M{compute_x(time_ms)} {TOP}V{BOTTOM}" stroke="{color}"/>'


def draw_case(y: float, label: str, times_ms: list[float], color: str) -> list[str]:
    median_ms = statistics.median_high(times_ms)
    bar_width = compute_x(median_ms) - LEFT
    return [
        draw_text(LEFT - 10, y + 5, label, "end"),
        f'<rect x="{LEFT}" y="{y - 12}" width="{bar_width:.1f}" height="24" fill="{color}" opacity="0.25"/>',
        # The vertical offsets keep equal times apart.
        *(
            f'<circle cx="{compute_x(time_ms)}" cy="{y + index % 5 * 4 - 8}" r="2.2" fill="{color}"/>'
            for index, time_ms in enumerate(times_ms)
        ),
        draw_text(WIDTH - 16, y + 5, f"{median_ms / 1000:.2f} s", "end"),
    ]


def draw_plot() -> str:
    height = BOTTOM + 56
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" viewBox="0 0 {WIDTH} {height}"'
        ' font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
        draw_text(WIDTH / 2, 24, "Time until the last of 97 hosts has a 60 MiB witness (six regions, 2 cores)"),
        draw_text(compute_x(DEADLINE_MS), TOP - 8, "deadline", color=DEADLINE_COLOR),
        draw_text(WIDTH - 16, TOP - 8, "median", "end"),
        draw_text(WIDTH / 2, BOTTOM + 44, "Each dot is one block, and each bar the median.", color=OTHER_COLOR),
    ]
    for tick_ms in range(0, AXIS_MS_MAX + 1, TICK_MS):
        elements.append(draw_vertical_line(tick_ms, "#e1e4e8"))
        elements.append(draw_text(compute_x(tick_ms), BOTTOM + 18, f"{tick_ms / 1000:g} s"))
    for index, (label, pattern, color) in enumerate(CASES):
        elements += draw_case(TOP + (index + 0.5) * ROW_HEIGHT, label, read_times_ms(pattern), color)
    return "\n".join([*elements, draw_vertical_line(DEADLINE_MS, DEADLINE_COLOR), "</svg>\n"])


if __name__ == "__main__":
    print(draw_plot(), end="")
