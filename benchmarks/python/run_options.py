"""The command line common to all benchmarks. src/run.rs has the same flags."""

import argparse
import hashlib
import socket
from dataclasses import dataclass, fields
from typing import Self


def parse_positive_int(text: str) -> int:
    value = int(text)
    if value < 1:
        raise argparse.ArgumentTypeError(f"expected at least 1, found {value}")
    return value


@dataclass(frozen=True)
class RunOptions:
    index: int
    count: int
    host_pattern: str
    port: int
    listen_ip: str
    start_time: int
    block_count: int
    interval_ms: int
    size_mib: int
    timeout_ms: int

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser) -> None:
        add = parser.add_argument
        add("--index", type=int, required=True, help="this node's index; node 0 is the producer")
        add("--count", type=int, required=True, help="the number of nodes")
        add("--host-pattern", required=True, help="the host name of every node, with {} for its index")
        add("--port", type=parse_positive_int, default=9000, help="the TCP port of every node")
        add("--listen-ip", default="0.0.0.0", help="the IPv4 address to listen on")
        add("--start-time", type=int, required=True, help="the Unix time in seconds at which block 0 is published")
        add("--block-count", type=parse_positive_int, default=8, help="the number of blocks")
        add("--interval-ms", type=parse_positive_int, default=2000, help="the time between blocks")
        add("--size-mib", type=parse_positive_int, default=60, help="the length of each witness")
        add("--timeout-ms", type=parse_positive_int, default=10_000, help="the time from the last publish until exit")

    @classmethod
    def from_arguments(cls, parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> Self:
        """Exits with a usage error if the options contradict each other."""
        run = cls(**{field.name: getattr(arguments, field.name) for field in fields(cls)})
        if run.count < 2:
            parser.error(f"--count is {run.count}: expected at least 2")
        if not 0 <= run.index < run.count:
            parser.error(f"--index {run.index} is out of range: --count is {run.count}")
        if "{}" not in run.host_pattern:
            parser.error(f"--host-pattern {run.host_pattern!r} does not contain {{}}")
        return run

    @property
    def is_producer(self) -> bool:
        return self.index == 0

    @property
    def witness_len(self) -> int:
        return self.size_mib << 20

    @property
    def end_time(self) -> float:
        return self.get_publish_time(self.block_count - 1) + self.timeout_ms / 1000

    def get_publish_time(self, block_index: int) -> float:
        return self.start_time + block_index * self.interval_ms / 1000

    def resolve_address(self, index: int) -> tuple[str, int]:
        host = self.host_pattern.replace("{}", str(index))
        try:
            return socket.gethostbyname(host), self.port
        except OSError as error:
            raise SystemExit(f"cannot resolve host {host!r}: {error}") from error

    def generate_witness(self, block_index: int) -> bytes:
        """Generates the incompressible witness of a block, identically on every node."""
        return hashlib.shake_128(block_index.to_bytes(4)).digest(self.witness_len)
