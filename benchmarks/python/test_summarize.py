import json
from pathlib import Path

import pytest
from summarize import Report, read_report, summarize_run

REPORTS = [
    Report(0, [0, 0, 0], 999, 0),
    Report(1, [10, 1, 2], 5, 1.0),
    Report(2, [30, 4, 6], 6, 1.5),
    Report(3, [20, 7, 9], 7, 2.0),
]


def test_excludes_producer_and_separates_first_block() -> None:
    assert summarize_run("run", REPORTS, 4) == ["run", "3/3", "30", "8 (7 to 9)", "5", "6", "1.50"]


def test_missing_report_has_infinite_latency() -> None:
    assert summarize_run("run", REPORTS, 5)[1:5] == ["3/4", "inf", "inf (inf to inf)", "8"]
    assert summarize_run("run", [], 5)[1:3] == ["0/4", "inf"]


def test_undelivered_witness_has_infinite_latency(tmp_path: Path) -> None:
    path = tmp_path / "run.json"
    path.write_text(json.dumps({"index": 1, "latency_ms": [None, 5, -1], "cpu_ms_per_block": 1}))
    assert summarize_run("run", [read_report(path)], 2)[2:4] == ["inf", "inf (5 to inf)"]


@pytest.mark.parametrize(("reports", "count"), [(REPORTS, 3), ([*REPORTS, REPORTS[1]], 5)])
def test_rejects_repeated_or_out_of_range_index(reports: list[Report], count: int) -> None:
    with pytest.raises(SystemExit, match="repeated index or one that is out of range"):
        summarize_run("run", reports, count)
