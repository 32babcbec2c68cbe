"""The read-only token, and token files that another user can read."""

import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest
from driver import LANGUAGES, Driver
from relay import (
    REPOSITORY,
    TIMEOUT_S,
    Network,
    Relay,
    Response,
    build_header,
    format_block,
    run_command,
    wait_until,
)
from test_openapi import OPERATIONS

READ_TOKEN = "read-only-token"
READER_HEADERS = {"Authorization": f"Bearer {READ_TOKEN}"}


def start_relays(network: Network, count: int = 1, **settings: object) -> list[Relay]:
    for relay in network.add_relays(count):
        (relay.directory / "read.token").write_text(f"\ufeff{READ_TOKEN}\r\n")
        relay.settings |= {"api.read_token_file": "read.token", **settings}
    network.start()
    return network.relays


def publish_block(network: Network, height: int, witness_len: int = 200_000) -> bytes:
    witness, producer = random.randbytes(witness_len), network.relays[0]
    producer.call("PUT", f"/v1/witnesses/{format_block(height)}", witness)
    for relay in network.relays:
        relay.call("POST", "/v1/headers", build_header(height, producer.producer))
    return witness


def send_as_reader(relay: Relay, path: str) -> Response:
    return relay.send_request("GET", path, headers=READER_HEADERS)


def open_request(relay: Relay, path: str, headers: dict[str, str]) -> HTTPConnection:
    """Send a request, and leave its response unread."""
    connection = HTTPConnection(relay.api_address, timeout=TIMEOUT_S)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    connection.request("GET", path, headers=headers)
    return connection


def run_failing_command(relay: Relay, *arguments: object) -> tuple[int, str]:
    with pytest.raises(subprocess.CalledProcessError) as error:
        relay.run_cli(*arguments, stderr=subprocess.PIPE, timeout=TIMEOUT_S)
    return error.value.returncode, error.value.stderr


def test_every_route_is_classified_and_the_server_enforces_it(network: Network) -> None:
    source = (REPOSITORY / "crates/relay/src/api/mod.rs").read_text()
    calls = {
        (method.upper(), route.split('"')[1])
        for route in source.split(".route(")[1:]
        for method in re.findall(r"\b(get|put|post|delete|patch|any|on)\(\w+::", route)
    }
    assert calls == {(method, path) for method, path, _ in OPERATIONS.values()}

    [relay] = start_relays(network)
    publish_block(network, 1)
    for operation_id, (method, path, operation) in OPERATIONS.items():
        assert "security" in operation, f"openapi.yaml must name the tokens of {operation_id}"
        is_permitted = operation["security"] != [{"token": []}]
        path = path.format(height=1, block_hash=f"{1:064x}")
        with closing(HTTPConnection(relay.api_address, timeout=TIMEOUT_S)) as connection:
            connection.request(method, path, headers=READER_HEADERS)
            response = connection.getresponse()
            assert response.status == (200 if is_permitted else 403), operation_id
            assert is_permitted or b'"forbidden"' in response.read()
    assert send_as_reader(relay, "/v1/unknown").status == 404


@pytest.mark.parametrize("language", LANGUAGES)
def test_client_reads_and_its_session_names_the_refusal(network: Network, language: str) -> None:
    [relay] = start_relays(network)
    witness, view = publish_block(network, 1), relay.get_json("/v1/chain")
    driver = Driver(language, relay.api_address, READ_TOKEN, network.directory)
    try:
        for result in (
            driver.try_call("put_chain", view={"epoch": 0, "turns": view["turns"]}),
            driver.try_call("publish", witness=witness, **build_header(2, relay.producer)),
        ):
            assert (result["code"], result["retryable"]) == ("forbidden", False)
            assert "read-only" in result["error"]
        assert driver.call("read_once", **build_header(1, relay.producer))["witness"] == witness
    finally:
        driver.process.kill()
        driver.process.wait()


def test_commands_read_and_name_the_refusal(network: Network) -> None:
    [relay] = start_relays(network)
    witness, block = publish_block(network, 1, 8 << 20), [1, f"{1:064x}"]
    options = ["--api-address", relay.api_address, "--token-file", "read.token"]
    relay.run_cli("get", *block, "--output", "witness", *options)
    assert (relay.directory / "witness").read_bytes() == witness
    for command in ("status", "peers", "timeline 1", "evidence list", "roster show", "chain show"):
        assert relay.run_cli(*command.split(), *options)
    for arguments in (["publish", *block, "witness"], ["network", "report"], ["force-ready"]):
        exit_code, message = run_failing_command(relay, *arguments, *options)
        assert exit_code == 5 and "the token is read-only" in message


def test_reader_leaves_no_trace_that_the_validator_depends_on(network: Network) -> None:
    _, relay = start_relays(network, 2)
    witness, path = publish_block(network, 1), f"/v1/witnesses/{format_block(1)}"
    assert send_as_reader(relay, f"{path}?timeout_ms={TIMEOUT_S * 1000}").body == witness
    assert send_as_reader(relay, f"/v1/witnesses/{format_block(2)}?timeout_ms=1").status == 404
    [timeline] = relay.get_json("/v1/timeline/1")
    assert timeline["read_started_at"] is None and timeline["read_completed_at"] is None
    assert b"witness_timeouts_total 0\n" in relay.call("GET", "/metrics").body
    # Without a root, a verdict blames the producer only for bytes that the validator has read.
    assert relay.send_request("POST", f"{path}/verdict", {"result": "invalid"}).status == 409
    relay.call("GET", path)
    relay.call("POST", f"{path}/verdict", {"result": "invalid"})


def test_reader_starts_no_download(network: Network) -> None:
    settings = {"storage.disk_cache_mib": 0, "storage.memory_cache_mib": 8}
    _, relay = start_relays(network, 2, **settings, **{"network.max_witness_mib": 4})
    witnesses = []
    for height in range(1, 8):
        witnesses.append(publish_block(network, height, 3 << 20))
        relay.call("GET", f"/v1/witnesses/{format_block(height)}?timeout_ms={TIMEOUT_S * 1000}")
    path = f"/v1/witnesses/{format_block(1)}?timeout_ms="
    assert "starts no download" in send_as_reader(relay, f"{path}1000").parse_json()["message"]
    assert relay.call("GET", f"{path}{TIMEOUT_S * 1000}").body == witnesses[0]


def test_stalled_readers_take_no_connection_or_slot_of_the_validator(network: Network) -> None:
    [relay] = start_relays(network)
    witness, path = publish_block(network, 1, 16 << 20), f"/v1/witnesses/{format_block(1)}"
    with ExitStack() as stack:

        def open_reader(path: str) -> HTTPConnection:
            return stack.enter_context(closing(open_request(relay, path, READER_HEADERS)))

        # Without a competing request, no stalled response is aborted.
        stalled_responses = [open_reader(path).getresponse() for _ in range(8)]
        streams = [open_reader("/v1/events").getresponse() for _ in range(56)]
        assert {response.status for response in stalled_responses + streams} == {200}
        assert send_as_reader(relay, "/v1/status").parse_json()["code"] == "too_many_reads"
        headers = {"Authorization": f"Bearer {relay.token}"}
        for _ in range(64):
            connection = stack.enter_context(closing(open_request(relay, path, headers)))
            stalled_responses.append(connection.getresponse())
        assert all(response.read() == witness for response in stalled_responses)
    wait_until(lambda: send_as_reader(relay, "/v1/status").status == 200, "a reader is admitted")


def test_unread_responses_of_readers_are_bounded(network: Network) -> None:
    [relay] = start_relays(network)
    producers = [relay.producer, relay.identity]
    turns = [
        {"first_height": height, "last_height": height, "producer": producers[height % 2]}
        for height in range(1, 65_000)
    ]
    relay.call("PUT", "/v1/schedule", {"version": 2, "turns": turns})
    with ExitStack() as stack:
        response_count = (32 << 20) // len(relay.call("GET", "/v1/chain").body)
        for expected_status in [200] * response_count + [503]:
            connection = open_request(relay, "/v1/chain", READER_HEADERS)
            stack.callback(connection.close)
            response = stack.enter_context(connection.getresponse())
            assert response.status == expected_status
        relay.call("GET", "/v1/chain")
    wait_until(lambda: send_as_reader(relay, "/v1/chain").status == 200, "the memory is free")


def test_new_token_closes_only_the_connections_of_the_old_one(network: Network) -> None:
    [relay] = start_relays(network)
    validator_headers = {"Authorization": f"Bearer {relay.token}"}
    with (
        closing(open_request(relay, "/v1/events", READER_HEADERS)) as reader,
        closing(open_request(relay, "/v1/status", validator_headers)) as validator,
    ):
        events = reader.getresponse()
        validator.getresponse().read()
        (relay.directory / "read.token").unlink()
        assert relay.process is not None
        relay.process.send_signal(signal.SIGHUP)
        wait_until(lambda: not events.fp.read1(), "the reader's connection ends")
        assert send_as_reader(relay, "/v1/status").status == 401
        validator.request("GET", "/v1/status", headers=validator_headers)
        assert validator.getresponse().status == 200
    assert relay.run_cli("status", "--token-file", "read.token")


def test_equal_tokens_prevent_the_start(network: Network) -> None:
    [relay] = start_relays(network)
    relay.stop()
    (relay.directory / "read.token").write_text(relay.token)
    for command in (["config", "check"], ["run"]):
        assert "has the token of api.token_file" in run_failing_command(relay, *command)[1]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can name any group")
def test_token_files_get_their_group_and_mode(network: Network) -> None:
    settings = {"api.token_group": 4001, "api.read_token_group": 4002}
    [relay] = start_relays(network, 1, **settings, **{"api.read_token_mode": "0440"})

    def get_permissions(name: str) -> tuple[int, int]:
        status = (relay.directory / name).stat()
        return status.st_gid, status.st_mode & 0o777

    assert get_permissions("api.token") == (4001, 0o640)
    assert get_permissions("read.token") == (4002, 0o440)
    (relay.directory / "read.token").unlink()
    assert relay.process is not None
    relay.process.send_signal(signal.SIGHUP)
    wait_until(lambda: send_as_reader(relay, "/v1/status").status == 401, "the token is replaced")
    assert get_permissions("read.token") == (4002, 0o440)
    config_file = relay.directory / "config.toml"
    config_file.write_text(config_file.read_text().replace('"0440"', '"0660"'))
    assert "only the owner can write" in run_failing_command(relay, "config", "check")[1]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
def test_config_check_refuses_a_group_that_the_start_cannot_set(network: Network) -> None:
    # Only root can enter pytest's directories.
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, 4000, 4000)
        binary = shutil.copy(network.binary, directory)
        options: dict[str, Any] = {"cwd": directory, "user": 4000, "group": 4000}
        run_command(binary, "init", "--chain-id", "test", "--api-address", "127.0.0.1:0", **options)
        config_file = Path(directory, "config.toml")
        config_file.write_text(config_file.read_text().replace("# token_group", "token_group"))
        run_command(binary, "config", "check", extra_groups=[1001], **options)
        with pytest.raises(subprocess.CalledProcessError) as error:
            run_command(
                binary, "config", "check", extra_groups=[], stderr=subprocess.PIPE, **options
            )
        assert "not a member of the group 1001" in error.value.stderr
