"""A signing record stays valid on its volume, and no copy of it does, on each file system."""

import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from relay import Network, Relay, build_schedule, format_block, run_command, write_roster

# The minimum of XFS. The image is sparse.
IMAGE_BYTES = 300 << 20


@contextmanager
def mount(directory: Path, *arguments: object) -> Iterator[None]:
    directory.mkdir(exist_ok=True)
    run_command("mount", *arguments, directory)
    try:
        yield
    finally:
        run_command("umount", directory)


@contextmanager
def mount_overlay(directory: Path, lower: Path, layer: Path, options: str = "") -> Iterator[None]:
    for name in ("upper", "work"):
        (layer / name).mkdir(parents=True, exist_ok=True)
    options += f"lowerdir={lower},upperdir={layer}/upper,workdir={layer}/work"
    with mount(directory, "-t", "overlay", "-o", options, "overlay"):
        yield


def require_file_system(name: str) -> None:
    subprocess.run(["sh", "-c", f"modprobe {name}"], check=False, capture_output=True)
    if os.geteuid() != 0 or not Path("/dev/loop-control").exists():
        pytest.skip("mounts need root and loop devices")
    if name not in Path("/proc/filesystems").read_text().split():
        pytest.skip(f"the kernel lacks {name}")


def create_image(path: Path, file_system: str, *options: str) -> None:
    require_file_system(file_system)
    with path.open("wb") as file:
        file.truncate(IMAGE_BYTES)
    run_command(f"mkfs.{file_system}", "-q", *options, path)


@pytest.fixture
def producer(network: Network, tmp_path: Path) -> Relay:
    """A relay whose key, and so its record, is in `volume`."""
    relay = network.add_relay()
    write_roster(network.roster_file, [relay], version=1, effective_height=0)
    relay.settings["producer_key_files"] = [str(tmp_path / "volume/producer.key")]
    return relay


def generate_key(producer: Relay, directory: Path) -> None:
    producer.producer = producer.run_cli("key", "generate", directory / "producer.key")


def publish_blocks(producer: Relay, witnesses: dict[int, bytes]) -> list[int]:
    """Return the statuses. The data directory is empty, so only the record can refuse."""
    shutil.rmtree(producer.directory / "data", ignore_errors=True)
    producer.start()
    try:
        producer.call("PUT", "/v1/schedule", build_schedule(producer.producer))
        paths = {it: f"/v1/witnesses/{format_block(it)}?timeout_ms=60000" for it in witnesses}
        return [producer.send_request("PUT", paths[it], witnesses[it]).status for it in paths]
    finally:
        producer.kill()


def assert_continues(producer: Relay, height: int) -> None:
    assert publish_blocks(producer, {height - 1: b"other", height: b"first"}) == [409, 200]


def assert_refuses_copy(producer: Relay, volume: Path) -> None:
    """The copy may get the inode numbers of the removed originals."""
    archive = producer.directory / "backup.tar"
    run_command("tar", "-cf", archive, "-C", volume, ".")
    for path in volume.glob("producer.key*"):
        path.unlink()
    run_command("tar", "-xf", archive, "-C", volume)
    assert publish_blocks(producer, {9: b"first"}) == [503]


@pytest.mark.parametrize("file_system", ["ext4", "xfs", "btrfs"])
def test_record_survives_remounts_and_a_power_loss_on_another_device(
    producer: Relay, tmp_path: Path, file_system: str
) -> None:
    image, crashed_image, volume = (tmp_path / name for name in ("image", "crashed", "volume"))
    create_image(image, file_system)
    with mount(volume, "-o", "loop", image):
        generate_key(producer, volume)
    with mount(volume, "-o", "loop", image):
        assert publish_blocks(producer, {1: b"first"}) == [200]
        assert_continues(producer, 2)
    with mount(volume, "-o", "loop", image):
        assert_continues(producer, 3)
        # The image of a mounted file system has only what an fsync has written.
        run_command("cp", "--sparse=always", image, crashed_image)
    # Another mount takes the former device number.
    create_image(image, file_system)
    with mount(tmp_path / "other", "-o", "loop", image), mount(volume, "-o", "loop", crashed_image):
        assert_continues(producer, 4)
        assert_refuses_copy(producer, volume)


def restore_with_inode_number(path: Path) -> None:
    """Replace `path` with a copy that has its inode number, which ext4 reuses."""
    inode, content = path.stat().st_ino, path.read_bytes()
    path.unlink()
    for index in range(100):
        copy = path.with_name(f"copy-{path.name}-{index}")
        copy.write_bytes(content)
        if copy.stat().st_ino == inode:
            copy.rename(path)
            return
    pytest.fail(f"no new file got the inode number {inode}")


@pytest.mark.parametrize("has_signed", [False, True])
def test_copy_with_the_same_inode_number_is_refused_without_birth_times(
    producer: Relay, tmp_path: Path, has_signed: bool
) -> None:
    image, volume = tmp_path / "image", tmp_path / "volume"
    create_image(image, "ext4", "-I", "128")
    with mount(volume, "-o", "loop", image):
        generate_key(producer, volume)
    if has_signed:
        with mount(volume, "-o", "loop", image):
            assert publish_blocks(producer, {1: b"first"}) == [200]
    with mount(volume, "-o", "loop", image):
        if has_signed:
            assert_continues(producer, 2)
        [path] = volume.glob("*.redb" if has_signed else "*.unused")
        restore_with_inode_number(path)
        assert publish_blocks(producer, {9: b"first"}) == [503]


def test_record_survives_slow_syncs_without_birth_times_and_generations(
    producer: Relay, tmp_path: Path
) -> None:
    require_file_system("ramfs")
    volume = tmp_path / "volume"
    with mount(volume, "-t", "ramfs", "ramfs"):
        generate_key(producer, volume)
        assert publish_blocks(producer, {1: b"first"}) == [200]
        # The import writes the record as a start does, and is killed after the rename.
        [record] = volume.glob("*.redb")
        command = ["strace", "-f", "-o", "/dev/null", "-P", f"{record}.partial", "-P", str(volume)]
        command += ["--inject=fdatasync:delay_exit=2200ms", "--inject=fsync:signal=KILL"]
        command += [str(producer.binary), "key", "import", "--min-height", "0"]
        inode = record.stat().st_ino
        assert subprocess.run(command, cwd=producer.directory, check=False).returncode != 0
        assert record.stat().st_ino != inode
        assert_continues(producer, 2)


@pytest.mark.parametrize("options", ["xino=off,", "xino=on,"])
@pytest.mark.parametrize("has_one_file_system", [False, True])
def test_record_survives_new_overlay_mounts_but_not_a_move_into_the_image(
    producer: Relay, tmp_path: Path, options: str, has_one_file_system: bool
) -> None:
    require_file_system("overlay")
    image, disk, volume = (tmp_path / name for name in ("image", "disk", "volume"))
    create_image(image, "ext4")
    with mount(disk, "-o", "loop", image):
        lower = (disk if has_one_file_system else tmp_path) / "lower"
        lower.mkdir()
        with mount_overlay(volume, lower, disk / "container", options):
            generate_key(producer, volume)
        # An image's layer is a former upper directory, with the same inodes.
        with mount_overlay(volume, disk / "container/upper", disk / "first-clone", options):
            assert publish_blocks(producer, {1: b"other"}) == [503]
        with mount_overlay(volume, lower, disk / "container", options):
            assert publish_blocks(producer, {1: b"first"}) == [200]
        with mount_overlay(volume, lower, disk / "container", options):
            assert_continues(producer, 2)
        with mount_overlay(volume, disk / "container/upper", disk / "second-clone", options):
            assert publish_blocks(producer, {3: b"other"}) == [503]
        with mount_overlay(volume, lower, disk / "container", options):
            assert_continues(producer, 3)
            assert_refuses_copy(producer, volume)


def test_btrfs_snapshot_counts_as_a_copy(producer: Relay, tmp_path: Path) -> None:
    """A snapshot has the inode numbers and birth times of its origin."""
    if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 10):
        pytest.skip("statx reports no subvolume before Linux 6.10")
    image, disk, volume = (tmp_path / name for name in ("image", "disk", "volume"))
    create_image(image, "btrfs")
    with mount(disk, "-o", "loop", image):
        run_command("btrfs", "subvolume", "create", disk / "origin")
        with mount(volume, "--bind", disk / "origin"):
            generate_key(producer, volume)
            for height, snapshot in enumerate(["unused", "used"], start=1):
                run_command("btrfs", "subvolume", "snapshot", disk / "origin", disk / snapshot)
                assert publish_blocks(producer, {height: b"first"}) == [200]
        for snapshot in ("used", "unused"):
            with mount(volume, "--bind", disk / snapshot):
                assert publish_blocks(producer, {2: b"other"}) == [503]
