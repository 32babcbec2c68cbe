"""The example validators and the command line, against real relays."""

import json
import random
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from driver import LANGUAGES, build_program
from relay import (
    TIMEOUT_S,
    Network,
    build_header,
    build_schedule,
    format_block,
    run_command,
    wait_until,
)


@pytest.mark.parametrize("language", LANGUAGES)
@pytest.mark.parametrize("epoch", [0, 2])
def test_example_validator_survives_a_relay_that_loses_its_disk(
    network: Network, language: str, epoch: int
) -> None:
    producer, relay = network.add_relays(2)
    network.start()
    schedule = build_schedule(producer.producer)
    view = {"epoch": epoch, "turns": [turn | {"version": 1} for turn in schedule["turns"]]}
    # The examples of release 0.4.0 also take a schedule.
    chain = view if epoch or language == "go" else schedule
    (relay.directory / "schedule.json").write_text(json.dumps(chain))
    command = [
        *build_program(language, "validator"),
        relay.api_address,
        "api.token",
        "schedule.json",
    ]
    pipe = subprocess.PIPE
    with subprocess.Popen(
        command, cwd=relay.directory, stdin=pipe, stdout=pipe, text=True
    ) as example:
        assert example.stdin is not None and example.stdout is not None
        for height, verdict in enumerate(["valid", "valid", "invalid"], start=1):
            print(
                json.dumps(build_header(height, producer.producer)), file=example.stdin, flush=True
            )
            if height == 2:
                wait_until(
                    lambda: relay.get_json("/v1/status")["header_height"] == 2,
                    "the validator waits for block 2",
                )
                relay.kill()
                relay.settings["data_directory"] = "empty-data"
                relay.start()
            witness = verdict.encode() + random.randbytes(200_000)
            response = producer.call("PUT", f"/v1/witnesses/{format_block(height)}", witness)
            root = response.parse_json()["witness_root"]
            expected = f'block {height}: {len(witness)} bytes, root {root}, verdict "{verdict}"\n'
            assert example.stdout.readline() == expected
    assert example.returncode == 0
    assert relay.get_json("/v1/chain") == view | {"finalized_height": 3, "roster_version": 1}
    assert f"invalid_witness  {producer.producer}" in relay.run_cli("evidence", "list")


@pytest.mark.parametrize("language", LANGUAGES)
@pytest.mark.parametrize("is_proxied", [False, True])
def test_example_validator_survives_the_first_failure_of_each_call(
    tmp_path: Path, language: str, is_proxied: bool
) -> None:
    failed_paths: set[str] = set()
    bodies: dict[str, bytes] = {}

    class MockRelay(BaseHTTPRequestHandler):
        """Loses the first request of each call, and of finality only the response."""

        def answer_request(self) -> None:
            path = self.path.partition("?")[0]
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if path not in failed_paths:
                failed_paths.add(path)
                if is_proxied:
                    self.send_error(502)
                return
            bodies[path] = body
            is_pruned = "/v1/finalized" in failed_paths and path.endswith(format_block(1))
            error = {"code": "witness_not_available", "message": "pruned", "retryable": False}
            result = json.loads(body) if path == "/v1/chain" else {}
            content = json.dumps(error if is_pruned else result).encode()
            self.send_response(404 if is_pruned else 200)
            self.send_header("Relay-Instance", "1")
            self.send_header("Witness-Block", format_block(1))
            self.send_header("Witness-Producer", "11" * 32)
            self.send_header("Witness-Root", "ab" * 32)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = do_PUT = answer_request

    (tmp_path / "api.token").write_text("token")
    turns = [turn | {"version": 1} for turn in build_schedule("11" * 32)["turns"]]
    (tmp_path / "schedule.json").write_text(json.dumps({"epoch": 0, "turns": turns}))
    with ThreadingHTTPServer(("127.0.0.1", 0), MockRelay) as server:
        threading.Thread(target=server.serve_forever).start()
        arguments = [f"127.0.0.1:{server.server_port}", "api.token", "schedule.json"]
        header = json.dumps(build_header(1, "11" * 32))
        try:
            output = run_command(
                *build_program(language, "validator"), *arguments, cwd=tmp_path, input=header
            )
        finally:
            server.shutdown()
    assert output == f'block 1: 2 bytes, root {"ab" * 32}, verdict "valid"'
    verdict = json.loads(bodies[f"/v1/witnesses/{format_block(1)}/verdict"])
    assert verdict == {"result": "valid", "witness_root": "ab" * 32}
    assert json.loads(bodies["/v1/finalized"]) == {"height": 1}


def test_commands_publish_read_and_diagnose_a_witness(network: Network) -> None:
    producer, relay = network.add_relays(2)
    network.start()
    witness_file, output_file = network.directory / "witness", network.directory / "output"
    witness_file.write_bytes(random.randbytes(20 << 20))
    block = format_block(1).split("/")
    commitment = json.loads(producer.run_cli("publish", *block, witness_file, "--json"))
    assert commitment["witness_root"] == run_command("b3sum", "--no-names", witness_file)

    wait_until(
        lambda: any(t["completed_at"] for t in relay.get_json("/v1/timeline/1")),
        "the relay holds the witness",
    )
    for arguments, exit_code in [
        (["get", *block, "--output", output_file, "--timeout-ms", 0], 4),
        (["publish", *block, witness_file], 5),
        (["status", "--token-file", producer.directory / "api.token"], 5),
        (["timeline", 2], 4),
    ]:
        with pytest.raises(subprocess.CalledProcessError) as failure:
            relay.run_cli(*arguments)
        assert failure.value.returncode == exit_code, arguments
    assert not output_file.exists()
    assert "the validator's header." in relay.run_cli("timeline", 1).partition("Not readable")[2]

    relay.call("GET", f"/v1/commitments/{format_block(1)}?timeout_ms={TIMEOUT_S * 1000}")
    relay.call("POST", "/v1/headers", build_header(1, producer.producer))
    assert commitment["witness_root"] in relay.run_cli("get", *block, "--output", output_file)
    assert output_file.read_bytes() == witness_file.read_bytes()
    timeline = relay.run_cli("timeline", 1)
    assert f"{producer.identity[:16]}  20.00 MiB" in timeline
    assert timeline.endswith("The last step was the validator's header.")
    assert producer.identity[:16] in relay.run_cli("peers")
    assert producer.address in relay.run_cli("roster", "show")

    block = format_block(2).split("/")
    producer.run_cli("publish", *block, "-", input="from a pipe")
    relay.call("POST", "/v1/headers", build_header(2, producer.producer))
    assert relay.run_cli("get", *block, "--timeout-ms", TIMEOUT_S * 1000) == "from a pipe"

    output_file.unlink()
    with pytest.raises(subprocess.CalledProcessError):
        relay.run_cli("get", *block, "--output", output_file, "--witness-root", "ab" * 32)
    assert not output_file.exists()
    arguments = ["publish", *format_block(3).split("/"), "-"]
    for options in (["--producer", relay.producer], ["--epoch", 1]):
        with pytest.raises(subprocess.CalledProcessError):
            producer.run_cli(*arguments, *options, input="refused")
    producer.run_cli(*arguments, "--producer", producer.producer, "--epoch", 0, input="signed")
