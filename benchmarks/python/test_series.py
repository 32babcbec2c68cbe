import argparse
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from series import BENCHMARKS_DIRECTORY, Run, compute_publish_times, parse_run
from summarize_series import COLUMNS, convert_report, evaluate_run, format_row
from synchronize import REQUEST_INTERVAL_S, request_time, serve_time

HOST = {
    "specification": "run",
    "system": "bare-relay",
    "node_count": 3,
    "exit_code": 0,
    "cpu_ms_per_block": {"process": 7, "host": 8, "steal": 9},
}


def parse_host_run(specification: str) -> Run:
    return parse_run(specification, BENCHMARKS_DIRECTORY.parent / "scenarios/hosts", "packaged")


def test_flattens_scenario_and_applies_overrides() -> None:
    run = parse_host_run("new 97/mesh-faults chain.block_count=3 kernel=stock TZ=UTC --relay-config log.filter=info")
    assert "extends" not in run.scenario
    assert (run.node_count, run.block_count, run.interval_ms) == (97, 3, 2000)
    assert (len(run.scenario["links"]), len(run.scenario["faults"])) == (21, 2)
    assert (run.kernel, run.arguments) == ("stock", ["--relay-config", "log.filter=info"])
    assert run.environment == {"TZ": "UTC"}


@pytest.mark.parametrize(
    ("specification", "message"),
    [
        ("bare-relay 97/roster-faults", "without faults"),
        ("bare-relay 97/roster chain.witness_kib=[100]", "multiple of 1024"),
        ("new 97/roster kernel=tuned", "kernel is 'tuned'"),
    ],
)
def test_rejects_unusable_run(specification: str, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        parse_host_run(specification)


def test_next_setup_begins_after_last_fault_and_drain() -> None:
    runs = [parse_host_run("new 97/roster-faults chain.block_count=2"), parse_host_run("bare-relay 97/roster")]
    # The last fault ends at 13.8 s.
    assert compute_publish_times(runs, 1000, extra_setup_s=1) == [1009, 1009 + 14 + 7 + 5]


def test_undelivered_block_is_late_and_exempt_block_is_omitted() -> None:
    common = {"index": 0, "two_thirds_ms": 5, "last_held_ms": 6, "last_node": 1, "witness_len": 1}
    cases = [(10, 2), (None, 2), (1501, 2), (None, 0)]
    blocks = [common | {"last_node_ms": latency_ms, "due_node_count": count} for latency_ms, count in cases]
    row = dict(zip(COLUMNS, format_row([HOST], convert_report({"blocks": blocks, "violations": [1]})), strict=True))
    assert [row[key] for key in ("Blocks", "Median", "Worst", "Late blocks", "Violations")] == [
        *("3", "1501", "inf", "2", "1")
    ]


def test_missing_host_has_infinite_latency(tmp_path: Path) -> None:
    (tmp_path / "host.json").write_text(json.dumps(HOST))
    report = {"index": 1, "latency_ms": [5], "cpu_ms_per_block": 4, "download_ratio": 1}
    (tmp_path / "node.json").write_text(json.dumps(report))
    assert format_row(*evaluate_run([tmp_path], argparse.Namespace()))[1:5] == ["1/3", "1", "inf", "inf"]


def test_hosts_agree_on_start_time() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server, socket.socket(type=socket.SOCK_DGRAM) as client:
        server.bind(("127.0.0.1", 0))
        client.connect(server.getsockname())
        for endpoint in (server, client):
            endpoint.settimeout(REQUEST_INTERVAL_S)
        with ThreadPoolExecutor() as pool:
            start_time = pool.submit(serve_time, server, host_count=2, timeout_s=60)
            assert request_time(client, index=1, timeout_s=60)[0] == start_time.result()
