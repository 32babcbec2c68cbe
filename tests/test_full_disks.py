"""A producer on a small volume evicts, warns, refuses unsigned, and loses no confirmed witness."""

import os
from pathlib import Path

import pytest
from relay import Network, Relay, build_header, format_block, run_command
from test_file_systems import create_image, mount

CONTENT = os.urandom(12 << 20)


def build_witness(height: int) -> bytes:
    return height.to_bytes(8) + CONTENT


def has_space_warning(relay: Relay) -> bool:
    return any("refused at the limit" in it for it in relay.get_json("/v1/status")["warnings"])


def check_producer(producer: Relay) -> None:
    def get_path(height: int) -> str:
        return f"/v1/witnesses/{format_block(height)}?timeout_ms=60000"

    # More than the volume holds.
    finalized_height = 30
    for height in range(1, finalized_height + 1):
        producer.call("PUT", get_path(height), build_witness(height))
        producer.call("PUT", "/v1/finalized", {"height": height})

    warnings = []
    while True:
        height += 1
        response = producer.send_request("PUT", get_path(height), build_witness(height))
        if response.status != 200:
            break
        warnings.append(has_space_warning(producer))
    assert (response.status, response.parse_json()["signed"]) == (507, False)
    assert not any(warnings[: len(warnings) // 3]), warnings
    assert all(warnings[len(warnings) * 2 // 3 :]), warnings
    assert len(warnings) >= 6

    producer.kill()
    producer.start()
    for stored_height in range(finalized_height + 1, height):
        producer.call("POST", "/v1/headers", build_header(stored_height, producer.producer))
        assert producer.call("GET", get_path(stored_height)).body == build_witness(stored_height)
    producer.call("PUT", "/v1/finalized", {"height": height - 1})
    producer.call("PUT", get_path(height), build_witness(0))


# ext2 has no `fallocate`, and `statvfs` omits the quota of btrfs.
@pytest.mark.parametrize(
    ("file_system", "quota"),
    [("ext2", None), ("ext4", None), ("xfs", None), ("btrfs", None), ("btrfs", "130m")],
)
def test_stalled_finality_on_a_small_volume(
    network: Network, tmp_path: Path, file_system: str, quota: str | None
) -> None:
    image, volume = tmp_path / "image", tmp_path / "volume"
    create_image(image, file_system)
    producer = network.add_relay()
    producer.settings["data_directory"] = str(volume / "data")
    with mount(volume, "-o", "loop", image):
        try:
            if quota is not None:
                run_command("btrfs", "quota", "enable", volume)
                run_command("btrfs", "qgroup", "limit", quota, volume)
            network.start()
            check_producer(producer)
        finally:
            producer.kill()
    image.unlink()
