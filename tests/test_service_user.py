"""A relay that runs as a service's user, with files that root has left."""

import json
import os
import shutil
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from relay import Network, Relay, format_block, format_toml, run_command

USER_ID = 10001


@pytest.fixture
def relay(network: Network, tmp_path: Path) -> Iterator[Relay]:
    """A standalone producer without a record. Its user can write only to `relay.directory`."""
    if os.geteuid() != 0:
        pytest.skip("a change of the user needs root")
    relay = network.add_relay()
    del relay.settings["network.roster_file"]
    relay.settings |= {"network.standalone": True, "signing_record_directory": "signed/records"}
    (relay.directory / "producer.key.unused").unlink()
    (relay.directory / "config.toml").write_text(format_toml(relay.settings))
    # The user cannot enter pytest's directories, and perhaps not the repository.
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        os.chmod(name, 0o755)
        relay.binary = Path(shutil.copy(relay.binary, name))
        relay.directory = Path(shutil.move(relay.directory, name))
        run_command("chown", "-R", f"{USER_ID}:{USER_ID}", relay.directory)
        user_options = (f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups")
        relay.command_prefix = ("setpriv", *user_options)
        yield relay
        relay.kill()


def share_through_group(directory: Path) -> None:
    os.chown(directory, 0, USER_ID)
    directory.chmod(0o2770)


def share_through_acl(directory: Path) -> None:
    entries = [(0x01, 7, -1), (0x02, 7, USER_ID), (0x04, 0, -1), (0x10, 7, -1), (0x20, 0, -1)]
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    os.setxattr(directory, "system.posix_acl_access", value)


def share_with_everyone(directory: Path) -> None:
    directory.chmod(0o777)


SHARING_METHODS = {
    "group": share_through_group,
    "acl": share_through_acl,
    "world": share_with_everyone,
}


@pytest.mark.parametrize("case", [*SHARING_METHODS, "damaged_record", "copy", "failed_export"])
def test_service_signs_after_an_import_by_root(network: Network, relay: Relay, case: str) -> None:
    directory = relay.directory / "signed"
    if case in ("damaged_record", "copy"):
        relay.run_cli("key", "import", "--min-height", 0)
        [record] = directory.glob("*/*.redb")
        os.chown(record, *(0, 0) if case == "copy" else (-1, -1))
        os.truncate(record, record.stat().st_size if case == "copy" else 4096)
        record.chmod(0o644)
    elif case == "failed_export":
        with pytest.raises(subprocess.CalledProcessError):
            relay.run_cli("key", "export", "record.json", umask=0o077)
    else:
        directory.mkdir()
        SHARING_METHODS[case](directory)
    relay.run_cli("key", "import", "--min-height", 0, umask=0o077)
    network.start()
    assert relay.send_request("PUT", f"/v1/witnesses/{format_block(1)}", b"first").status == 200


@pytest.mark.parametrize("case", ["key_owner", "directory_owner", "unknown_owner"])
def test_import_of_a_file_by_root_keeps_the_boot_marker_of_the_service(
    network: Network, relay: Relay, case: str
) -> None:
    """Unless the key or the directory names the service's user, the marker applies at the start."""
    directory, export_path = relay.directory / "signed/records", relay.directory / "record.json"
    relay.run_cli("key", "import", "--min-height", 0)
    relay.run_cli("key", "export", export_path)
    export_text, path = export_path.read_text(), f"/v1/witnesses/{format_block(1)}"
    relay.run_cli("key", "import", export_path, "--min-height", 0)
    network.start()
    assert relay.send_request("PUT", path, b"first").status == 200
    relay.kill()
    for record_path in directory.iterdir():
        record_path.unlink()
    shutil.rmtree(relay.directory / "data")
    export_path.write_text(export_text)
    if case != "key_owner":
        os.chown(relay.directory / "producer.key", 0, USER_ID)
        (relay.directory / "producer.key").chmod(0o640)
    if case != "directory_owner":
        os.chown(directory, 0, USER_ID)
        directory.chmod(0o1770)
    relay.run_cli("key", "import", export_path)
    if case != "unknown_owner":
        relay.run_cli("key", "export", export_path := relay.directory / "second.json")
        assert len(json.loads(export_path.read_text())["signed_blocks"]) == 1
        relay.run_cli("key", "import", export_path, "--min-height", 0)
    network.start()
    assert relay.send_request("PUT", path, b"second").status == 409


UNKNOWN_USER = pytest.mark.xfail(
    reason="no file names the service's user", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("root_file_count", [0, 1, pytest.param(2, marks=UNKNOWN_USER)])
def test_service_starts_after_an_import_by_root_in_a_sticky_directory(
    relay: Relay, root_file_count: int
) -> None:
    directory = relay.directory / "signed/records"
    directory.mkdir(parents=True)
    os.chown(directory, 0, USER_ID)
    directory.chmod(0o1770)
    for path, mode in [(relay.directory / "producer.key", 0o640), (relay.directory, 0o770)][
        :root_file_count
    ]:
        os.chown(path, 0, USER_ID)
        path.chmod(mode)
    relay.run_cli("key", "import", "--min-height", 0)
    relay.start()


@pytest.mark.parametrize(("mode", "is_usable"), [(0o640, True), (0o440, False)])
def test_config_check_fails_on_a_token_mode_that_the_service_cannot_correct(
    relay: Relay, mode: int, is_usable: bool
) -> None:
    relay.settings["api.token_mode"] = "0640"
    (relay.directory / "config.toml").write_text(format_toml(relay.settings))
    os.chown(relay.directory / "api.token", 0, USER_ID)
    (relay.directory / "api.token").chmod(mode)
    command = [*relay.command_prefix, str(relay.binary), "config", "check"]
    process = subprocess.run(command, cwd=relay.directory, capture_output=True, check=False)
    assert (process.returncode == 0, b"run chmod" in process.stderr) == (is_usable, not is_usable)
