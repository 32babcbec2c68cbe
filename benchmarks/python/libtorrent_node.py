#!/usr/bin/env python3
"""Distributes witnesses with libtorrent, as the files of a torrent that every node knows ahead.

Peers connect before the first block. The producer starts without data and adds the pieces of a
block at its publish time. journal/peer-benchmarks.md has the measurements behind the defaults.
"""

import argparse
import hashlib
import json
import random
import signal
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, cast

import libtorrent as lt
from run_options import RunOptions, parse_positive_int

DIAL_INTERVAL_S = 1.0
POLL_INTERVAL_S = 0.005

# Applied over the high_performance_seed preset.
SETTINGS: dict[str, int | bool | str] = {
    # Nodes contact only each other, over unencrypted TCP.
    "enable_dht": False,
    "enable_lsd": False,
    "enable_upnp": False,
    "enable_natpmp": False,
    "dht_bootstrap_nodes": "",
    "enable_incoming_utp": False,
    "enable_outgoing_utp": False,
    "out_enc_policy": int(lt.enc_policy.pe_disabled),
    # Connections open quickly and survive the idle time between blocks.
    "min_reconnect_time": 1,
    "max_failcount": 30,
    "inactivity_timeout": 3600,
    "peer_timeout": 3600,
    "close_redundant_connections": False,
    "max_rejects": 1_000_000,
    # Throughput on long paths, with 2 cores.
    "send_socket_buffer_size": 4 << 20,
    "recv_socket_buffer_size": 4 << 20,
    "max_queued_disk_bytes": 128 << 20,
    "aio_threads": 1,
    "hashing_threads": 1,
    "tick_interval": 50,
    "suggest_mode": 0,
    "auto_sequential": False,
    "alert_mask": lt.alert_category.error | lt.alert_category.file_progress,
}

PRODUCER_SETTINGS: dict[str, int | bool | str] = {
    # The producer's hashing is not timed.
    "disable_hash_checks": True,
    # With a deeper queue each peer requests the same pieces, before any can get them from another.
    "max_allowed_in_request_queue": 128,
}


@dataclass(frozen=True)
class Torrent:
    """The torrent that has one file for each of `block_indexes`."""

    handle: lt.torrent_handle
    block_indexes: range


def parse_setting(text: str) -> tuple[str, int]:
    name, _, value = text.partition("=")
    if name not in lt.default_settings():
        raise argparse.ArgumentTypeError(f"libtorrent has no setting {name!r}")
    return name, int(value)


def parse_arguments() -> tuple[RunOptions, argparse.Namespace]:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    RunOptions.add_arguments(parser)
    add = parser.add_argument
    add("--piece-kib", type=int, default=64, choices=[16, 32, 64, 128, 256, 512, 1024], help="the piece length")
    add("--dial-count", type=parse_positive_int, default=16, help="the number of random nodes that each node dials")
    add("--producer-dial-count", type=parse_positive_int, default=4, help="the producer dials nodes 1 to this index")
    add("--torrent-per-block", action="store_true", help="one torrent, with its own connections, for each block")
    add("--publish-mbit", type=parse_positive_int, default=100_000, help="the rate at which pieces are added")
    add("--storage-directory", default="/dev/shm", help="the parent of the temporary download directory")
    add("--set", type=parse_setting, action="append", default=[], metavar="NAME=INTEGER", help="a libtorrent setting")
    add(
        "--producer-set",
        type=parse_setting,
        action="append",
        default=[],
        metavar="NAME=INTEGER",
        help="like --set, for the producer only",
    )
    arguments = parser.parse_args()
    return RunOptions.from_arguments(parser, arguments), arguments


def split_pieces(witness: bytes, piece_len: int) -> list[bytes]:
    return [witness[offset : offset + piece_len] for offset in range(0, len(witness), piece_len)]


def hash_pieces(pieces: list[bytes]) -> bytes:
    return b"".join(hashlib.sha1(piece).digest() for piece in pieces)


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


class Node:
    def __init__(self, run: RunOptions, tuning: argparse.Namespace, directory: Path) -> None:
        self.run, self.tuning, self.directory = run, tuning, directory
        self.piece_len: int = tuning.piece_kib << 10
        self.latencies_ms: list[int | None] = [None] * run.block_count
        self.piece_hashes: list[bytes] = []
        # Empty except on the producer.
        self.block_pieces: list[list[bytes]] = []
        for block_index in range(run.block_count):
            pieces = split_pieces(run.generate_witness(block_index), self.piece_len)
            self.piece_hashes.append(hash_pieces(pieces))
            if run.is_producer:
                self.block_pieces.append(pieces)
        settings = {**lt.high_performance_seed(), **SETTINGS, **dict(tuning.set)}
        settings["listen_interfaces"] = f"{run.listen_ip}:{run.port}"
        if run.listen_ip != "0.0.0.0":
            # libtorrent keeps one connection per source address, which on loopback would always be 127.0.0.1.
            settings["outgoing_interfaces"] = run.listen_ip
        if run.is_producer:
            settings |= PRODUCER_SETTINGS | dict(tuning.producer_set)
        self.session = lt.session(cast(Any, settings))
        step = 1 if tuning.torrent_per_block else run.block_count
        self.torrents = [self.add_torrent(range(first, first + step)) for first in range(0, run.block_count, step)]

    def add_torrent(self, block_indexes: range) -> Torrent:
        info: Any = {
            b"name": b"witnesses",
            b"piece length": self.piece_len,
            b"pieces": b"".join(self.piece_hashes[index] for index in block_indexes),
            b"files": [{b"length": self.run.witness_len, b"path": [b"%d" % index]} for index in block_indexes],
            b"private": 1,
        }
        parameters = lt.load_torrent_buffer(lt.bencode({b"info": info}))
        parameters.save_path = str(self.directory)
        parameters.flags = lt.torrent_flags.no_verify_files
        return Torrent(self.session.add_torrent(parameters), block_indexes)

    def choose_peers(self) -> list[int]:
        """Returns the indexes of the nodes to dial. Nobody dials the producer."""
        own_index, indexes = self.run.index, range(1, self.run.count)
        if self.run.is_producer:
            return list(indexes)[: self.tuning.producer_dial_count]
        # Of two nodes only one may dial the other: after simultaneous dials libtorrent can close both connections.
        candidates = [index for index in indexes if (index > own_index) == ((index + own_index) % 2 == 0)]
        return random.Random(own_index).sample(candidates, min(self.tuning.dial_count, len(candidates)))

    def connect_peers(self) -> None:
        """Dials until the start time."""
        addresses = [self.run.resolve_address(index) for index in self.choose_peers()]
        if time.time() + DIAL_INTERVAL_S >= self.run.start_time:
            raise SystemExit(f"setup left no time to connect before --start-time {self.run.start_time}")
        while time.time() + DIAL_INTERVAL_S < self.run.start_time:
            for torrent in self.torrents:
                for address in addresses:
                    torrent.handle.connect_peer(address)
            time.sleep(DIAL_INTERVAL_S)

    def publish_witnesses(self) -> None:
        piece_interval_s = self.piece_len * 8 / (self.tuning.publish_mbit * 1e6)
        for torrent in self.torrents:
            for file_index, block_index in enumerate(torrent.block_indexes):
                pieces = self.block_pieces[block_index]
                for piece_index, piece in enumerate(pieces):
                    due_time = self.run.get_publish_time(block_index) + piece_index * piece_interval_s
                    if due_time > time.time():
                        sleep_until(due_time)
                    torrent.handle.add_piece(file_index * len(pieces) + piece_index, piece, 0)

    def record_deliveries(self) -> None:
        """A file is complete once all of its pieces have passed libtorrent's hash check."""
        while None in self.latencies_ms and time.time() < self.run.end_time:
            time.sleep(POLL_INTERVAL_S)
            for alert in self.session.pop_alerts():
                if isinstance(alert, lt.file_completed_alert):
                    torrent = next(torrent for torrent in self.torrents if torrent.handle == alert.handle)
                    block_index = torrent.block_indexes[alert.index]
                    self.latencies_ms[block_index] = round(
                        1000 * (time.time() - self.run.get_publish_time(block_index))
                    )
                elif isinstance(alert, lt.listen_failed_alert | lt.file_error_alert | lt.torrent_error_alert):
                    print(alert.message(), file=sys.stderr)

    def verify_files(self) -> None:
        """Checks every delivered witness again, independently of libtorrent and untimed."""
        for block_index, latency_ms in enumerate(self.latencies_ms):
            if latency_ms is not None:
                witness = (self.directory / "witnesses" / str(block_index)).read_bytes()
                if hash_pieces(split_pieces(witness, self.piece_len)) != self.piece_hashes[block_index]:
                    raise SystemExit(f"the witness of block {block_index} does not match its piece hashes")

    def measure_run(self) -> dict[str, object]:
        self.connect_peers()
        sleep_until(self.run.start_time)
        peer_count = min(torrent.handle.status().num_peers for torrent in self.torrents)
        start_cpu_s = time.process_time()
        if self.run.is_producer:
            self.publish_witnesses()
        else:
            self.record_deliveries()
        sleep_until(self.run.end_time)
        cpu_s = time.process_time() - start_cpu_s
        downloaded_len = sum(torrent.handle.status().total_payload_download for torrent in self.torrents)
        self.verify_files()
        return {
            "index": self.run.index,
            "peer_count": peer_count,
            "latency_ms": self.latencies_ms,
            "cpu_ms_per_block": round(1000 * cpu_s / self.run.block_count),
            "download_ratio": downloaded_len / (self.run.witness_len * self.run.block_count),
        }


def main() -> None:
    run, tuning = parse_arguments()
    # Exit through the context manager, which removes the downloads.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with tempfile.TemporaryDirectory(prefix="libtorrent-node-", dir=tuning.storage_directory) as directory:
        print(json.dumps(Node(run, tuning, Path(directory)).measure_run()), flush=True)


if __name__ == "__main__":
    main()
