"""Checks docs/openapi.yaml against real relays: every operation and every listed status."""

import json
import mmap
import re
import secrets
import shutil
import socket
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection
from typing import Any

import jsonschema
import openapi_spec_validator
import yaml
from relay import (
    REPOSITORY,
    TIMEOUT_S,
    Network,
    Relay,
    build_header,
    build_schedule,
    wait_until,
    write_roster,
)

DOCUMENT = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
# The column `retryable` of docs/api.md, by status and code.
ERROR_TABLE = {
    (int(status), code): retryable
    for status, code, retryable in re.findall(
        r"^\| (\d{3}) \| `(\w+)` \| (\w+) \|",
        (REPOSITORY / "docs/api.md").read_text(),
        re.MULTILINE,
    )
}
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, item in DOCUMENT["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}


def resolve_strictly(node: Any) -> Any:
    """Inline every reference, and forbid fields that the document does not list."""
    if isinstance(node, list):
        return [resolve_strictly(item) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, _, section, name = node["$ref"].split("/")
        return resolve_strictly(DOCUMENT["components"][section][name])
    strictness = {"additionalProperties": False} if "properties" in node else {}
    return {key: resolve_strictly(value) for key, value in node.items()} | strictness


class CheckedApi:
    """Validates each request and response, and records which statuses it has seen."""

    def __init__(self) -> None:
        self.seen_statuses: set[tuple[str, str]] = set()

    def call(
        self, relay: Relay, operation_id: str, status: int, body: object = None, **parameters: Any
    ) -> Any:
        method, path, operation = resolve_strictly(list(OPERATIONS[operation_id]))
        if isinstance(body, dict | list):
            schema = operation["requestBody"]["content"]["application/json"]["schema"]
            jsonschema.validate(body, schema)
        height, headers = parameters.pop("height", 1), parameters.pop("headers", None)
        query = "&".join(f"{name}={value}" for name, value in parameters.items())
        path = path.format(height=height, block_hash=f"{height:064x}")
        response = relay.send_request(method, f"{path}?{query}", body, headers)
        assert response.status == status, f"{operation_id}: {response.body!r}"
        assert response.headers["Relay-Instance"]

        key = str(status) if str(status) in operation["responses"] else "default"
        self.seen_statuses.add((operation_id, key))
        expected = operation["responses"][key]
        for name, header in expected.get("headers", {}).items():
            if header.get("required") or name in response.headers:
                jsonschema.validate(response.headers[name], header["schema"])
        content = expected["content"][response.headers.get_content_type()]
        if "schema" not in content:
            return response.body
        jsonschema.validate(response.parse_json(), content["schema"])
        if status >= 400:
            error = response.parse_json()
            assert ERROR_TABLE[status, error["code"]] in ("depends", json.dumps(error["retryable"]))
        return response.parse_json()

    def read_events(self, relay: Relay, last_event_id: str) -> Iterator[str]:
        """Yield the type of each event after validating its data."""
        response = resolve_strictly(OPERATIONS["followEvents"][2]["responses"]["200"])
        headers = {"Authorization": f"Bearer {relay.token}", "Last-Event-ID": last_event_id}
        with closing(HTTPConnection(relay.api_address, timeout=TIMEOUT_S)) as connection:
            connection.request("GET", "/v1/events", headers=headers)
            stream = connection.getresponse()
            schemas = response["content"][stream.headers.get_content_type()]["x-events"]
            self.seen_statuses.add(("followEvents", str(stream.status)))
            fields = {}
            for line in stream:
                name, _, value = line.decode().strip().partition(": ")
                fields[name] = value
                if not line.strip() and "event" in fields:
                    jsonschema.validate(json.loads(fields["data"]), schemas[fields["event"]])
                    yield fields.pop("event")


def create_buffer(api: CheckedApi, relay: Relay) -> tuple[socket.socket, mmap.mmap, str]:
    """Return the connection, the mapping and the first ticket of a shared buffer."""
    body = {"socket_id": secrets.token_hex(32)}
    api.call(relay, "createBuffer", 400, body)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"\0witness-buffer-{body['socket_id']}")
        listener.listen()
        ticket = api.call(relay, "createBuffer", 200, body)["ticket"]
        connection, _ = listener.accept()
    message, [descriptor], _, _ = socket.recv_fds(connection, 32, 1)
    assert message.hex() == ticket
    with open(descriptor, "rb"):
        return connection, mmap.mmap(descriptor, 0, prot=mmap.PROT_READ), ticket


def test_document_is_valid_and_has_the_routes_of_the_server() -> None:
    openapi_spec_validator.validate(DOCUMENT)
    router_source = (REPOSITORY / "crates/relay/src/api/mod.rs").read_text()
    assert set(re.findall(r'\.route\(\s*"([^"]+)"', router_source)) == set(DOCUMENT["paths"])


def test_error_table_has_every_code_of_the_server() -> None:
    source = (REPOSITORY / "crates/relay/src/api/error_cause.rs").read_text()
    expected: dict[tuple[int, str], str] = {}
    for status, code, rule in re.findall(r'\((\d{3}), "(\w+)", (\w+)', source):
        key = (int(status), code)
        is_constant = rule in ("true", "false") and expected.get(key, rule) == rule
        expected[key] = rule if is_constant else "depends"
    assert expected == ERROR_TABLE


def test_overtaken_request_changes_nothing(network: Network) -> None:
    [relay], api = network.add_relays(1), CheckedApi()
    network.start()
    relay.call("PUT", f"/v1/witnesses/1/{1:064x}", b"witness")
    header = build_header(1, relay.producer)
    wrong_header = header | {"producer": "11" * 32}

    def post_header(status: int, body: object, sequence: str) -> Any:
        return api.call(relay, "postHeaders", status, body, headers={"Request-Sequence": sequence})

    # The head of request 1 precedes request 2, and its body follows that.
    body = json.dumps(wrong_header).encode()
    with closing(HTTPConnection(relay.api_address, timeout=TIMEOUT_S)) as connection:
        headers = {"Authorization": f"Bearer {relay.token}", "Request-Sequence": "7/1"}
        headers |= {"Content-Length": str(len(body)), "Expect": "100-continue"}
        connection.request("POST", "/v1/headers", headers=headers)
        assert connection.sock.recv(12, socket.MSG_PEEK) == b"HTTP/1.1 100"
        post_header(200, header, "7/2")
        connection.send(body)
        assert connection.getresponse().status == 409
    assert post_header(409, wrong_header, "7/1")["code"] == "overtaken"
    for sequence in ("", "7", "7/", "7/-1", "x/3", f"7/{1 << 64}"):
        post_header(400, wrong_header, sequence)
    heights = {"first_height": 1, "last_height": 1, "headers": [wrong_header]}
    api.call(relay, "syncWitnesses", 200, heights, post_headers="false")
    assert api.call(relay, "getWitness", 200) == b"witness"
    # A copy of the latest request is applied, and another queue has its own numbers.
    post_header(200, header, "7/2")
    post_header(200, wrong_header, "8/1")
    assert api.call(relay, "getWitness", 404)["state"] == "header_mismatch"


def test_other_instance_is_refused_without_a_token(network: Network) -> None:
    [relay] = network.add_relays(1)
    network.start()
    relay.token, headers = "incorrect", {"If-Relay-Instance": "other"}
    assert relay.send_request("GET", "/healthz", None, headers).status == 412
    assert relay.send_request("GET", "/v1/chain", None, headers).status == 401


def test_server_follows_the_document(network: Network) -> None:
    api = CheckedApi()
    # Two unconnected relays share a producer key, and so can sign two witnesses for one block.
    first, second, observer = network.add_relays(3)
    shutil.copy(first.directory / "producer.key", second.directory / "producer.key")
    second.run_cli("key", "import", "--min-height", 1)
    schedule = build_schedule(first.producer)
    for relay in (first, second):
        del relay.settings["network.roster_file"]
        relay.settings["network.max_witness_mib"] = 1
        relay.settings["api.shared_buffers_mib"] = 1
        relay.start()

    api.call(first, "getHealth", 200)
    assert api.call(first, "getReadiness", 503)["waiting_for"] == "schedule"
    api.call(first, "getWitness", 503)
    api.call(first, "forceReadiness", 503)
    api.call(first, "getStatus", 200)
    api.call(first, "getRoster", 404)
    api.call(first, "createNetworkReport", 404)
    for relay in (first, second):
        api.call(relay, "putSchedule", 200, schedule)
        relay.wait_until_ready()
    api.call(first, "putSchedule", 409, build_schedule(observer.producer))
    api.call(first, "getSchedule", 200)
    api.call(first, "getReadiness", 200)
    api.call(first, "getCommitment", 404)
    api.call(first, "postVerdict", 409, {"result": "valid"})

    api.call(first, "publishWitness", 400, b"")
    api.call(first, "publishWitness", 403, b"first", height=0)
    api.call(first, "publishWitness", 413, bytes((1 << 20) + 1))
    api.call(first, "publishWitness", 415, b"first", headers={"Content-Encoding": "gzip"})
    first_root = api.call(first, "publishWitness", 200, b"first")["witness_root"]
    assert api.call(first, "publishWitness", 409, b"second")["signed"]
    second_root = api.call(second, "publishWitness", 200, b"second")["witness_root"]
    connection, buffer, ticket = create_buffer(api, first)
    with connection, buffer:
        assert api.call(first, "getWitness", 404, ticket=ticket)["state"] == "awaiting_header"
        assert not any(buffer[:])
        api.call(first, "postHeaders", 200, build_header(1, first.producer))
        assert len(api.call(first, "getWitness", 200, ticket=ticket)) == 1
        assert buffer[:].rstrip(b"\0") == b"first"
        api.call(first, "createBuffer", 503, {"socket_id": secrets.token_hex(32)})
    assert api.call(first, "getWitness", 200, timeout_ms=TIMEOUT_S * 1000) == b"first"
    api.call(first, "getCommitment", 200)
    headers = [build_header(height, first.producer) for height in (1, 2)]
    heights = {"first_height": 1, "last_height": 2, "headers": headers}
    assert b'}\nfirst{"error":' in api.call(first, "syncWitnesses", 200, heights, timeout_ms=0)
    heights |= {"first_height": 2, "headers": headers[1:]}
    api.call(first, "syncWitnesses", 404, heights, timeout_ms=0)
    api.call(first, "importWitness", 200, b"first")
    api.call(first, "importWitness", 409, b"second")
    api.call(first, "importWitness", 404, b"first", height=2, timeout_ms=0)
    api.call(first, "postVerdict", 200, {"result": "invalid"})
    api.call(first, "postVerdict", 200, {"result": "invalid", "witness_root": first_root})

    write_roster(network.roster_file, network.relays, version=1, effective_height=0)
    first.run_cli("roster", "apply", network.roster_file)
    roster = api.call(first, "getRoster", 200)
    api.call(second, "putRoster", 200, roster)
    api.call(second, "putRoster", 409, {**roster, "effective_height": 9})
    for relay in (first, second):
        wait_until(
            lambda: b"equivocation" in relay.call("GET", "/v1/evidence").body,  # noqa: B023
            "the equivocation is recorded",
        )
    evidence = api.call(first, "listEvidence", 200, after=0, limit=10)
    assert [item["kind"] for item in evidence] == ["invalid_witness", "equivocation"]
    later_items = first.run_cli("evidence", "list", "--json", "--after", evidence[0]["id"])
    assert json.loads(later_items) == evidence[1:]
    assert "Proven" in first.run_cli(
        "evidence", "verify", "/dev/stdin", input=json.dumps(evidence[1])
    )
    # The first roster has restarted catch-up, which needs the third node for a majority of peers.
    observer.start()
    api.call(observer, "putSchedule", 200, schedule)
    first.wait_until_ready()
    api.call(first, "pinCommitment", 409, {"witness_root": second_root})
    api.call(observer, "postHeaders", 200, [build_header(1, first.producer)])
    assert (
        api.call(observer, "getWitness", 404, timeout_ms=TIMEOUT_S * 1000)["state"] == "equivocated"
    )
    api.call(observer, "pinCommitment", 200, {"witness_root": first_root})
    assert (
        api.call(observer, "getWitness", 200, timeout_ms=TIMEOUT_S * 1000, stream="true")
        == b"first"
    )
    assert api.call(observer, "listTimelines", 200)[0]["sources"]
    assert api.call(observer, "createNetworkReport", 200, block_count=1)["blocks"]
    assert api.call(observer, "listPeers", 200)
    for operation_id, is_banned in (("banPeer", True), ("unbanPeer", False)):
        assert api.call(observer, operation_id, 200, {"peer": "ab" * 32})["banned"] == is_banned
        api.call(observer, operation_id, 400, {"peer": "unknown"})
    api.call(observer, "putFinalized", 200, {"height": 1})
    view = {**api.call(observer, "getChain", 200), "epoch": 1, "finalized_height": 0}
    headers = [build_header(1, first.producer)]
    assert api.call(observer, "putChain", 200, {**view, "headers": headers}) == view
    assert api.call(observer, "putChain", 409, {**view, "epoch": 0})["epoch"] == 1
    api.call(observer, "postHeaders", 409, [], epoch=2)
    api.call(observer, "putFinalized", 409, {"height": 9_500_000}, epoch=1)
    api.call(observer, "forceReadiness", 200)
    api.call(observer, "getStatus", 200)
    api.call(observer, "getMetrics", 200)

    assert next(api.read_events(first, "unknown")) == "gap"
    missing_events = {"commitment", "state", "evidence"}
    instance = first.call("GET", "/healthz").headers["Relay-Instance"]
    events = api.read_events(first, f"{instance}-0")
    while missing_events:
        missing_events.discard(next(events))

    first.token = "incorrect"
    for operation_id, (_, _, operation) in OPERATIONS.items():
        api.call(first, operation_id, 200 if operation.get("security") == [] else 401)
    assert api.seen_statuses == {
        (operation_id, status)
        for operation_id, (_, _, operation) in OPERATIONS.items()
        for status in operation["responses"]
    }
