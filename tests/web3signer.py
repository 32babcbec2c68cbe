"""A mock of Web3Signer's `eth1` mode, which signs with `eth-keys`.

With `--web3signer-openapi`, each request and response is validated against Web3Signer's own document.
"""

import json
import re
import ssl
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import jsonschema
import yaml
from eth_keys.datatypes import PrivateKey

SIGN_PATH = "/api/v1/eth1/sign/"
PROBE_CHAIN_ID = b"witness-relay-signer-probe"
JSON_TYPE, TEXT_TYPE = "application/json", "text/plain; charset=utf-8"


def format_signature(key: PrivateKey, data: bytes) -> str:
    """`sign_msg` hashes with Keccak-256, and adds no prefix."""
    signature = key.sign_msg(data)
    return f"0x{signature.r:064x}{signature.s:064x}{signature.v + 27:02x}"


class Web3Signer(ThreadingHTTPServer):
    def __init__(
        self, keys: list[PrivateKey], openapi_file: Path | None, host: str = "127.0.0.1"
    ) -> None:
        super().__init__((host, 0), Handler)
        self.keys = {key.public_key.to_hex(): key for key in keys}
        self.other_keys: list[str] = []
        self.document = openapi_file and yaml.safe_load(openapi_file.read_text())
        self.sign: Callable[[PrivateKey, bytes], tuple[int, str]] = self.sign_correctly
        self.signed_messages: list[bytes] = []
        self.probe_messages: list[bytes] = []
        self.violations: list[jsonschema.ValidationError | LookupError | ValueError] = []

    def start(self, tls_context: ssl.SSLContext | None = None) -> str:
        """Return the URL."""
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()
        return f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"

    def sign_correctly(self, key: PrivateKey, data: bytes) -> tuple[int, str]:
        return 200, format_signature(key, data)


class Handler(BaseHTTPRequestHandler):
    server: Web3Signer
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        assert self.path == "/api/v1/eth1/publicKeys"
        self.send_body(None, 200, JSON_TYPE, [*self.server.other_keys, *self.server.keys])

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        data = bytes.fromhex(request["data"].removeprefix("0x"))
        status, text = 404, ""
        if key := self.server.keys.get(self.path.removeprefix(SIGN_PATH)):
            is_probe = PROBE_CHAIN_ID in data
            (self.server.probe_messages if is_probe else self.server.signed_messages).append(data)
            status, text = self.server.sign(key, data)
        self.send_body(request, status, TEXT_TYPE, text)

    def send_body(self, request: object, status: int, content_type: str, response: Any) -> None:
        try:
            if self.server.document:
                self.validate_exchange(request, status, content_type, response)
        except (jsonschema.ValidationError, LookupError, ValueError) as error:
            self.server.violations.append(error)
        body = (json.dumps(response) if content_type == JSON_TYPE else response).encode()
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def validate_exchange(
        self, request: object, status: int, content_type: str, response: object
    ) -> None:
        document: Any = self.server.document
        path = re.sub(f"(?<={SIGN_PATH})[^/]+$", "{identifier}", self.path)
        operation = document["paths"][path][self.command.lower()]
        if "requestBody" in operation:
            content = operation["requestBody"]["content"][self.headers["Content-Type"]]
            jsonschema.validate(request, content["schema"])
        if content := operation["responses"][str(status)].get("content"):
            jsonschema.validate(response, content[content_type]["schema"])

    def log_message(self, *_: object) -> None:
        pass
