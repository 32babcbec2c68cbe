"""The metrics, the dashboard and the alert rules, with a real Prometheus that scrapes relays."""

import json
import re
import subprocess
from collections.abc import Callable
from contextlib import closing
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlencode

import yaml
from chain import Chain
from relay import (
    REPOSITORY,
    Network,
    Relay,
    allocate_address,
    format_block,
    run_command,
    wait_until,
)

MONITORING = REPOSITORY / "monitoring"


def test_promtool_accepts_the_configuration_and_the_rules() -> None:
    run_command("promtool", "check", "config", MONITORING / "prometheus.yml")
    run_command("promtool", "test", "rules", MONITORING / "alerts_test.yml")


def test_prometheus_answers_every_panel_and_fires_alerts(
    network: Network, start_chain: Callable[[list[Relay]], Chain]
) -> None:
    healthy, faulty, _ = relays = network.add_relays(3)
    targets = [allocate_address() for _ in relays]
    for relay, target in zip(relays, targets, strict=True):
        relay.settings |= {"metrics.listen_address": target, "log.format": "json"}
    chain = start_chain(relays)
    chain.wait_for_blocks(2)
    metrics = healthy.call("GET", "/metrics").body.decode()
    run_command("promtool", "check", "metrics", input=metrics)
    for name in re.findall(r"witness_relay_\w+", (MONITORING / "alerts.yml").read_text()):
        assert re.search(rf"^{name}\b", metrics, re.MULTILINE), name

    config = yaml.safe_load((MONITORING / "prometheus.yml").read_text())
    config["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config["rule_files"] = [str(MONITORING / name) for name in config["rule_files"]]
    config["scrape_configs"][0]["static_configs"] = [{"targets": targets}]
    (network.directory / "prometheus.yml").write_text(yaml.safe_dump(config))
    address = allocate_address()

    def run_query(expression: str) -> list[Any]:
        with closing(HTTPConnection(address)) as connection:
            connection.request("GET", "/api/v1/query?" + urlencode({"query": expression}))
            response = connection.getresponse()
            # Prometheus answers 503 while it starts.
            return [] if response.status == 503 else json.load(response)["data"]["result"]

    def wait_for_series(expression: str) -> None:
        wait_until(lambda: run_query(expression), f"{expression} has data")

    def list_alerted_instances(alert: str) -> list[str]:
        wait_for_series(f'ALERTS{{alertname="{alert}"}}')
        return [
            series["metric"]["instance"] for series in run_query(f'ALERTS{{alertname="{alert}"}}')
        ]

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    command += [f"--web.listen-address={address}", "--log.level=warn"]
    prometheus = subprocess.Popen(command, cwd=network.directory)
    try:
        wait_for_series("sum(witness_relay_ready) == 3")
        for panel in json.loads((MONITORING / "dashboard.json").read_text())["panels"]:
            for target in panel["targets"]:
                expression = target["expr"].replace("$instance", ".*")
                wait_for_series(expression.replace("$__rate_interval", "1m"))
                # With a range query, a stat keeps showing the last value of a relay that is down.
                assert target.get("instant", False) == (panel["type"] == "stat"), panel["title"]

        faulty.call("POST", f"/v1/witnesses/{format_block(1)}/verdict", {"result": "invalid"})
        faulty.send_request("GET", f"/v1/witnesses/{format_block(999_999)}?timeout_ms=1")
        assert list_alerted_instances("WitnessInvalid") == [targets[1]]
        assert list_alerted_instances("WitnessMissing") == [targets[1]]
        chain.remove_validator(faulty)
        faulty.stop()
        assert list_alerted_instances("WitnessRelayDown") == [targets[1]]
    finally:
        prometheus.kill()
        prometheus.wait()
    log_lines = (healthy.directory / "relay.log").read_text().splitlines()
    assert "witness published" in [json.loads(line)["message"] for line in log_lines]
