"""Encrypted key files, with `eth-account` as the other implementation, and keys in Web3Signer."""

import hashlib
import json
import os
import random
import socket
import ssl
import struct
import subprocess
import threading
import time
import unicodedata
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import eth_keyfile.keyfile
import pytest
from eth_account import Account
from eth_keys.datatypes import PrivateKey
from eth_utils.crypto import keccak
from relay import (
    TIMEOUT_S,
    Network,
    Relay,
    Response,
    allocate_address,
    build_header,
    format_block,
    format_toml,
    run_command,
    wait_until,
    write_roster,
)
from web3signer import Web3Signer, format_signature

PASSWORD = " pässword with spaces "
KEY, OTHER_KEY = PrivateKey(bytes(range(1, 33))), PrivateKey(bytes(range(2, 34)))
ADDRESS = KEY.public_key.to_canonical_address().hex()


@pytest.fixture
def relay(network: Network) -> Relay:
    relay = network.add_relay()
    (relay.directory / "password").write_text(PASSWORD + "\n")
    return relay


@pytest.fixture
def web3signer(request: pytest.FixtureRequest) -> Iterator[Web3Signer]:
    with Web3Signer([OTHER_KEY, KEY], request.config.getoption("--web3signer-openapi")) as server:
        yield server
        server.shutdown()
    assert not server.violations


def encrypt_key(kdf: Any = "scrypt") -> dict[str, Any]:
    return dict(Account.encrypt(KEY.to_bytes(), PASSWORD, kdf, iterations=1024))


def show_key(relay: Relay, keystore: object) -> str:
    (relay.directory / "key.json").write_text(json.dumps(keystore))
    return relay.run_cli("key", "show", "key.json", "--password-file", "password")


def get_error(relay: Relay, command: str) -> str:
    with pytest.raises(subprocess.CalledProcessError) as error:
        relay.run_cli(*command.split(), stderr=subprocess.PIPE, timeout=TIMEOUT_S)
    message = str(error.value.stderr)
    assert error.value.returncode == 1 and PASSWORD.strip() not in message
    return message


def publish_witness(relay: Relay, height: int, witness: bytes) -> Response:
    return relay.send_request("PUT", f"/v1/witnesses/{format_block(height)}", witness)


def use_key(relay: Relay, text: str) -> None:
    """Make `text`, which has `KEY`, the relay's producer key."""
    (relay.directory / "other.key").write_text(text)
    relay.settings["producer_key_files"], relay.producer = ["other.key"], ADDRESS
    (relay.directory / "config.toml").write_text(format_toml(relay.settings))


def format_web3signer_key(url: str, **settings: str) -> str:
    table = {"url": url, "address": KEY.public_key.to_checksum_address(), **settings}
    return "\ufeff[web3signer]\r\n" + format_toml(dict(table))


def check_delivery(network: Network, heights: range) -> None:
    producer, receiver = network.relays
    for height in heights:
        witness, path = random.randbytes(1000), f"/v1/witnesses/{format_block(height)}"
        producer.call("PUT", path, witness)
        receiver.call("POST", "/v1/headers", build_header(height, producer.producer))
        assert receiver.call("GET", f"{path}?timeout_ms={TIMEOUT_S * 1000}").body == witness


def wait_for_warning(relay: Relay, expected: str) -> None:
    wait_until(lambda: expected in str(relay.get_json("/v1/status")["warnings"]), expected)


@pytest.mark.parametrize("kdf", ["scrypt", "pbkdf2"])
def test_keystore_of_eth_account_signs_only_with_a_record(
    network: Network, relay: Relay, kdf: str
) -> None:
    network.add_relay()
    relay.settings |= {"key_password_file": "password", "log.filter": "trace"}
    use_key(relay, json.dumps(encrypt_key(kdf)))
    network.start(is_ready_expected=False)
    wait_for_warning(relay, "has no signing record")
    assert publish_witness(relay, 1, b"first").status == 503
    relay.run_cli("key", "import", "--min-height", 0)
    relay.wait_until_ready()
    check_delivery(network, range(1, 2))
    assert publish_witness(relay, 1, b"other").status == 409
    log = (relay.directory / "relay.log").read_text()
    assert PASSWORD.strip() not in log and KEY.to_bytes().hex() not in log


def test_eth_account_decrypts_generated_and_encrypted_keys(relay: Relay) -> None:
    options = ["--password-file", "password"]
    address = relay.run_cli("key", "generate", "--secp256k1", "new.key", *options)
    (relay.directory / "old.key").write_text(f"secp256k1:{KEY.to_bytes().hex()}\n")
    assert relay.run_cli("key", "encrypt", "old.key", *options) == ADDRESS
    for name, expected in (("new.key", address), ("old.key", ADDRESS)):
        secret = Account.decrypt((relay.directory / name).read_text(), PASSWORD)
        assert PrivateKey(secret).public_key.to_canonical_address().hex() == expected
        assert relay.run_cli("key", "show", name) == expected
    assert (relay.directory / "new.key").stat().st_mode & 0o777 == 0o600


def test_encryption_keeps_the_identity_and_the_signing_record(
    network: Network, relay: Relay
) -> None:
    network.start()
    assert publish_witness(relay, 1, b"first").status == 200
    assert "stop it first" in get_error(relay, "key encrypt producer.key --password-file password")
    relay.stop()
    for name in ("identity.key", "producer.key"):
        secret = (relay.directory / name).read_text().strip()
        relay.run_cli("key", "encrypt", name, "--password-file", "password")
        assert secret not in (relay.directory / name).read_text()
    assert "key_password_file" in get_error(relay, "run")
    relay.settings["key_password_file"] = "password"
    # Only the signing record then knows the first block.
    relay.settings["data_directory"] = "empty"
    network.start()
    assert relay.get_json("/v1/status")["identity"] == relay.identity
    assert publish_witness(relay, 1, b"second").status == 409
    assert publish_witness(relay, 2, b"second").status == 200


def test_password_changes_and_an_authority_signs_with_it(network: Network, relay: Relay) -> None:
    authority = relay.run_cli("key", "generate", "authority.key", "--password-file", "password")
    (relay.directory / "new").write_text("new password")
    (relay.directory / "empty").write_text("\n")
    encrypt = "key encrypt authority.key --password-file"
    assert "already encrypted" in get_error(relay, f"{encrypt} new")
    assert "password is wrong" in get_error(relay, f"{encrypt} new --old-password-file new")
    assert "is empty" in get_error(relay, "key generate key --password-file empty")
    relay.run_cli(*f"{encrypt} new --old-password-file password".split())
    write_roster(network.roster_file, [relay], version=1, effective_height=0)
    sign = f"roster sign {network.roster_file} --key authority.key --chain-id test --output signed"
    assert "is encrypted" in get_error(relay, sign)
    relay.run_cli(*sign.split(), "--password-file", "new")
    assert authority in (relay.directory / "signed").read_text()


def test_reads_password_files_and_keystores_as_tools_save_them(
    relay: Relay, monkeypatch: pytest.MonkeyPatch
) -> None:
    keystore = encrypt_key()
    for text in (PASSWORD, f"{PASSWORD}\r\n", f"{PASSWORD}\n\n"):
        for encoding in ("utf-8", "utf-8-sig", "utf-16"):
            (relay.directory / "password").write_bytes(text.encode(encoding))
            assert show_key(relay, keystore) == ADDRESS
    assert show_key(relay, {"version": 3, "Crypto": keystore["crypto"]}) == ADDRESS
    # Older releases of eth-account exceed the limit of RFC 7914 for r = 1, and shorten an IV.
    monkeypatch.setattr(eth_keyfile.keyfile, "SCRYPT_R", 1)
    keystore = dict(Account.encrypt(KEY.to_bytes(), PASSWORD, "scrypt", iterations=1 << 16))
    assert show_key(relay, keystore) == ADDRESS
    while not (keystore := encrypt_key("pbkdf2"))["crypto"]["cipherparams"]["iv"].startswith("00"):
        pass
    keystore["crypto"]["cipherparams"]["iv"] = keystore["crypto"]["cipherparams"]["iv"][2:]
    assert show_key(relay, keystore) == ADDRESS
    (relay.directory / "password").write_text(f"{PASSWORD}\nsecond line")
    assert "several lines" in get_error(relay, "key show key.json --password-file password")


@pytest.mark.parametrize("secret_len", [30, 31])
def test_reads_a_keystore_without_the_leading_zeros_of_its_key(
    relay: Relay, secret_len: int
) -> None:
    secret = KEY.to_bytes()[:secret_len]
    derived_key = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), b"salt", 1)
    ciphertext = eth_keyfile.keyfile.encrypt_aes_ctr(secret, derived_key[:16], 0)
    parameters = {"c": 1, "dklen": 32, "prf": "hmac-sha256", "salt": b"salt".hex()}
    crypto = {
        "cipher": "aes-128-ctr",
        "cipherparams": {"iv": "00" * 16},
        "ciphertext": ciphertext.hex(),
        "kdf": "pbkdf2",
        "kdfparams": parameters,
        "mac": keccak(derived_key[16:] + ciphertext).hex(),
    }
    expected = PrivateKey(secret.rjust(32, b"\0")).public_key.to_canonical_address().hex()
    assert show_key(relay, {"version": 3, "crypto": crypto}) == expected


def test_reads_a_keystore_with_either_form_of_its_password(relay: Relay) -> None:
    password = "cafe\u0301 m\u00b2"
    (relay.directory / "password").write_bytes(password.encode())
    for form in (password, unicodedata.normalize("NFKC", password)):
        assert show_key(relay, Account.encrypt(KEY.to_bytes(), form, "pbkdf2", 1)) == ADDRESS


@pytest.mark.parametrize("is_inherited", [False, True])
def test_encryption_keeps_the_access_control_list(relay: Relay, is_inherited: bool) -> None:
    """The list lets user 10001 read. As the directory's default, it must not reach the new file."""
    entries = [(0x01, 6, -1), (0x02, 4, 10001), (0x04, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    path, name = relay.directory / "producer.key", "system.posix_acl_access"
    if is_inherited:
        os.setxattr(relay.directory, "system.posix_acl_default", value)
    else:
        os.setxattr(path, name, value)
    relay.run_cli("key", "encrypt", path, "--password-file", "password")
    actual = os.getxattr(path, name) if name in os.listxattr(path) else None
    assert actual == (None if is_inherited else value)


def test_names_the_defect_of_a_keystore(relay: Relay) -> None:
    cases: list[tuple[str, str, object, str]] = [
        ("scrypt", "version", 4, "version is 4"),
        ("scrypt", "address", "11" * 20, "has another key"),
        ("scrypt", "crypto.cipherparams.iv", "00" * 16, "has another key"),
        ("scrypt", "crypto.cipherparams.iv", "00" * 17, "iv has 17 bytes"),
        ("scrypt", "crypto.cipher", "aes-128-cbc", "cipher is"),
        ("scrypt", "crypto.ciphertext", "00" * 32, "password is wrong"),
        ("scrypt", "crypto.ciphertext", "00" * 33, "ciphertext has 33 bytes"),
        ("scrypt", "crypto.kdf", "argon2", "unknown variant"),
        ("scrypt", "crypto.kdfparams.n", 1 << 40, "n = 1099511627776"),
        ("scrypt", "crypto.kdfparams.n", 1000, "power of two"),
        ("scrypt", "crypto.kdfparams.r", 0, "r = 0"),
        ("scrypt", "crypto.kdfparams.p", 1 << 29, "p = 536870912"),
        ("scrypt", "crypto.kdfparams.dklen", 16, "dklen is 16"),
        ("pbkdf2", "crypto.kdfparams.c", (1 << 32) - 1, "c = 4294967295"),
        ("pbkdf2", "crypto.kdfparams.c", 0, "c = 0"),
        ("pbkdf2", "crypto.kdfparams.prf", "hmac-sha1", "prf is"),
    ]
    for kdf, path, value, expected in cases:
        table = keystore = encrypt_key(kdf)
        *parents, name = path.split(".")
        for parent in parents:
            table = table[parent]
        table[name] = value
        (relay.directory / "key.json").write_text(json.dumps(keystore))
        assert expected in get_error(relay, "key show key.json --password-file password")


def test_web3signer_signs_only_what_the_record_has(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    network.add_relay()
    use_key(relay, format_web3signer_key(web3signer.start() + "/"))
    network.start(is_ready_expected=False)
    wait_for_warning(relay, "has no signing record")
    assert publish_witness(relay, 1, b"first").status == 503
    assert not web3signer.signed_messages
    relay.run_cli("key", "import", "--min-height", 0)
    relay.wait_until_ready()
    check_delivery(network, range(1, 17))
    assert {KEY.sign_msg(message).v for message in web3signer.signed_messages} == {0, 1}

    # The relay dies while the server has the request, and so never learns the signature.
    def kill_relay(key: PrivateKey, data: bytes) -> tuple[int, str]:
        relay.kill()
        return 200, format_signature(key, data)

    web3signer.sign = kill_relay
    with pytest.raises(ConnectionError):
        publish_witness(relay, 17, b"first")
    web3signer.sign = web3signer.sign_correctly
    relay.start()
    relay.wait_until_ready()
    assert publish_witness(relay, 17, b"second").parse_json()["code"] == "witness_conflict"
    assert len(web3signer.signed_messages) == 17
    assert publish_witness(relay, 17, b"first").status == 200


def test_no_faulty_response_of_web3signer_is_published(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    use_key(relay, format_web3signer_key(web3signer.start()))
    relay.run_cli("key", "import", "--min-height", 0)
    network.start()
    release = threading.Event()
    for web3signer.sign, expected in (
        (lambda _, data: (200, format_signature(OTHER_KEY, data)), "signature is invalid"),
        (lambda key, data: (200, format_signature(key, data + b" ")), "signature is invalid"),
        (lambda key, data: (200, format_signature(key, data)[:-2] + "25"), "not r, s and v"),
        (lambda *_: (200, "\x1b[2J"), "not r, s and v"),
        (lambda *_: (200, "0" * (5 << 20)), "length limit"),
        (lambda *_: (500, ""), "HTTP 500"),
        (lambda *_: (500, str(release.wait(TIMEOUT_S))), "no response within"),
    ):
        error = publish_witness(relay, 1, b"first").parse_json()
        assert error["code"] == "signer_unavailable" and expected in error["message"]
        assert error["signed"] and error["retryable"]
        assert relay.send_request("GET", f"/v1/commitments/{format_block(1)}").status == 404
    release.set()
    web3signer.sign, keys = web3signer.sign_correctly, web3signer.keys
    web3signer.keys = {}
    wait_for_warning(relay, "no key with that address")
    response = relay.send_request("GET", "/readyz")
    assert response.status == 503 and b"key import" not in response.body
    web3signer.keys = keys
    relay.wait_until_ready()
    assert publish_witness(relay, 1, b"first").status == 200


def test_web3signer_that_lists_the_key_but_cannot_sign_is_not_ready(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    use_key(relay, format_web3signer_key(web3signer.start()))
    relay.run_cli("key", "import", "--min-height", 0)
    network.start()
    web3signer.sign = lambda *_: (500, "")
    assert publish_witness(relay, 1, b"first").status == 503
    wait_for_warning(relay, "HTTP 500")
    wait_until(lambda: len(web3signer.signed_messages) > 2, "two probes have repeated the request")
    assert relay.send_request("GET", "/readyz").status == 503
    web3signer.sign = web3signer.sign_correctly
    relay.wait_until_ready()
    assert len(set(web3signer.signed_messages)) == 1


def test_restart_keeps_the_warning_of_a_web3signer_that_cannot_sign(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    use_key(relay, format_web3signer_key(web3signer.start()))
    relay.run_cli("key", "import", "--min-height", 0)
    network.start()
    web3signer.sign = lambda *_: (500, "")
    publish_witness(relay, 1, b"first")
    relay.stop()
    relay.start()

    def get_warnings() -> str:
        return str(relay.get_json("/v1/status")["warnings"])

    wait_until(lambda: "has not replied yet" not in get_warnings(), "the first probe has ended")
    assert "HTTP 500" in get_warnings()


def test_web3signer_that_has_never_signed_is_probed_with_one_message(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    use_key(relay, format_web3signer_key(web3signer.start()))
    relay.run_cli("key", "import", "--min-height", 0)
    web3signer.sign = lambda *_: (500, "")
    network.start(is_ready_expected=False)
    wait_for_warning(relay, "HTTP 500")
    assert relay.send_request("GET", "/readyz").status == 503
    web3signer.sign = web3signer.sign_correctly
    relay.wait_until_ready()
    assert (len(set(web3signer.probe_messages)), web3signer.signed_messages) == (1, [])


def test_web3signer_is_not_asked_for_a_signature_without_a_record(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    use_key(relay, format_web3signer_key(web3signer.start()))
    relay.run_cli("key", "import", "--min-height", 0)
    relay.run_cli("key", "export", relay.directory / "record.json")
    network.start(is_ready_expected=False)
    time.sleep(2.5)
    assert (web3signer.probe_messages, web3signer.signed_messages) == ([], [])
    relay.run_cli("key", "import", relay.directory / "record.json", "--min-height", 0)
    wait_until(lambda: web3signer.probe_messages, "the relay has requested a signature")


def test_web3signer_with_many_keys_signs(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    web3signer.other_keys = [f"0x{index:0128x}" for index in range(35_000)]
    use_key(relay, format_web3signer_key(web3signer.start()))
    relay.run_cli("key", "import", "--min-height", 0)
    network.start()
    assert publish_witness(relay, 1, b"first").status == 200


def test_web3signer_is_reached_although_its_first_address_drops_packets(
    network: Network, relay: Relay
) -> None:
    if os.geteuid() != 0:
        pytest.skip("a mount namespace needs root")
    # The resolver prefers an IPv4 address by its common prefix with the source, 127.0.0.1.
    with Web3Signer([KEY], None, "127.0.0.2") as second, socket.socket() as first:
        first.bind(("127.0.0.1", second.server_port))
        # Linux drops each SYN while the accept queue is full.
        first.listen(0)
        with socket.create_connection(first.getsockname()):
            second.start()
            hosts = relay.directory / "hosts"
            hosts.write_text("127.0.0.1 signer.test\n127.0.0.2 signer.test\n")
            script = f'mount --bind {hosts} /etc/hosts && RESOLV_MULTI=on exec "$@"'
            relay.command_prefix = ("unshare", "--mount", "sh", "-c", script, "sh")
            use_key(relay, format_web3signer_key(f"http://signer.test:{second.server_port}"))
            relay.run_cli("key", "import", "--min-height", 0)
            network.start()
            assert publish_witness(relay, 1, b"first").status == 200
            second.shutdown()


def test_web3signer_accepts_a_client_certificate_of_version_1(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    directory, context = relay.directory, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(create_certificate(directory, "server"))
    # Without extensions, OpenSSL before 3.2 writes version 1.
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout client.pem"
    commands = f"openssl req {key} -subj /CN=client -out client.csr"
    commands += " && openssl x509 -req -in client.csr -key client.pem -out client.crt"
    run_command("sh", "-c", f"{commands} && cat client.crt >>client.pem", cwd=directory)
    context.load_verify_locations(directory / "client.crt")
    context.verify_mode = ssl.CERT_REQUIRED
    settings = {"ca_file": "server.crt", "client_certificate_file": "client.pem"}
    use_key(relay, format_web3signer_key(web3signer.start(context), **settings))
    relay.run_cli("key", "import", "--min-height", 0)
    network.start()
    assert publish_witness(relay, 1, b"first").status == 200


def create_certificate(directory: Path, name: str) -> Path:
    """Write NAME.crt, and return NAME.pem, which also has the key."""
    certificate, pem = directory / f"{name}.crt", directory / f"{name}.pem"
    options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", pem]
    options += ["-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1"]
    options += ["-addext", "basicConstraints=CA:FALSE", "-out", certificate]
    run_command("openssl", "req", "-x509", *options, stderr=subprocess.DEVNULL)
    pem.write_text(pem.read_text() + certificate.read_text())
    return pem


def test_signer_process_reaches_web3signer_with_mutual_tls(
    network: Network, relay: Relay, web3signer: Web3Signer
) -> None:
    directory, context = relay.directory, ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(create_certificate(directory, "server"))
    context.load_verify_locations(create_certificate(directory, "client"))
    context.verify_mode = ssl.CERT_REQUIRED
    url = web3signer.start(context)
    for settings, expected in (
        ({"ca_file": "client.crt", "client_certificate_file": "client.pem"}, "UnknownIssuer"),
        ({"ca_file": "server.crt"}, "cannot use the key"),
    ):
        use_key(relay, format_web3signer_key(url, **settings))
        relay.run_cli("key", "import", "--min-height", 0)
        network.start(is_ready_expected=False)
        wait_for_warning(relay, expected)
        relay.stop()

    settings = {"ca_file": "server.crt", "client_certificate_file": "client.pem"}
    use_key(relay, format_web3signer_key(url, **settings))
    identity = relay.run_cli("key", "generate", "signer.key", "--password-file", "password")
    address = allocate_address()
    config: dict[str, object] = {"chain_id": "test", "listen_address": address}
    config |= {"identity_key_file": "signer.key", "key_password_file": "password"}
    config |= {"producer_key_files": ["other.key"], "relays": [relay.identity]}
    (directory / "signer.toml").write_text(format_toml(config))
    relay.settings |= {"signer.address": f"{identity}@{address}", "signer.producers": [ADDRESS]}
    relay.settings["producer_key_files"] = []
    command = [str(relay.binary), "signer", "run", "--config", "signer.toml"]
    with subprocess.Popen(command, cwd=directory) as signer:
        try:
            network.start()
            assert publish_witness(relay, 1, b"first").status == 200
        finally:
            signer.kill()
    assert len(web3signer.signed_messages) == 1


def test_names_the_defect_of_a_web3signer_key_file(relay: Relay) -> None:
    secret = KEY.to_bytes().hex()
    for url, settings, expected in (
        ("127.0.0.1:0", {}, "url: expected"),
        (f"http://user:{secret}@127.0.0.1:0", {}, "url: expected"),
        ("http://127.0.0.1:0", {"address": secret}, "address: expected 40"),
        ("http://127.0.0.1:0", {"address": KEY.public_key.to_hex()}, "address: expected 40"),
        ("http://127.0.0.1:0", {"ca_file": "password"}, "need an https url"),
        ("https://127.0.0.1:0", {}, "needs ca_file"),
        ("https://127.0.0.1:0", {"ca_file": "password"}, "ca_file: expected certificates"),
    ):
        use_key(relay, format_web3signer_key(url, **settings))
        message = get_error(relay, "config check")
        assert expected in message and secret not in message
