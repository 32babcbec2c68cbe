"""A restored snapshot of a producer's files, on a host whose /dev/shm is of little use."""

import os
import shutil
from pathlib import Path

import pytest
from relay import Network, format_block, run_command

NO_MARKER = pytest.mark.xfail(reason="no marker can be written", raises=AssertionError, strict=True)


@pytest.mark.parametrize("state", ["full", pytest.param("read_only", marks=NO_MARKER)])
def test_restored_snapshot_signs_no_block_again(
    network: Network, tmp_path: Path, request: pytest.FixtureRequest, state: str
) -> None:
    if os.geteuid() != 0 or tmp_path.is_relative_to("/dev/shm"):
        pytest.skip("a mount over /dev/shm needs root, and would hide a tmp_path there")
    relay, memory = network.add_relay(), tmp_path / "shm"
    memory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", memory)
    request.addfinalizer(lambda: run_command("umount", "--lazy", memory))
    (memory / "other-program").write_bytes(bytes(64 << 10))
    if state == "read_only":
        run_command("mount", "-o", "remount,ro", memory)
    script = f'mount --bind {memory} /dev/shm && exec "$@"'
    relay.command_prefix = ("unshare", "--mount", "sh", "-c", script, "sh")
    network.start()
    paths = [path for path in relay.directory.rglob("*.redb*") if path.is_file()]
    snapshot = {path: path.read_bytes() for path in paths}
    url = f"/v1/witnesses/{format_block(1)}"
    relay.call("PUT", url, b"first")
    relay.kill()
    shutil.rmtree(relay.directory / "data/bodies")
    for path, content in snapshot.items():
        path.write_bytes(content)
    relay.start()
    relay.wait_until_ready()
    assert relay.send_request("PUT", url, b"second").status == 409
