"""Load: a producer that publishes at a fixed interval, and validators that check every byte."""

import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass

from relay import TIMEOUT_S, Relay, build_header, format_block, wait_until

KIB = 1 << 10
MIB = 1 << 20
DEADLINE_S = 1.5
# A node that returns is due this long after its start. A block from before that moment has
# its deadline counted from there.
RETURN_GRACE_S = 2.0


@dataclass(frozen=True)
class Scale:
    """The size of the operations tests. Only the full size asserts anything about time."""

    is_full_size: bool
    node_count: int
    block_interval_s: float
    witness_lens: tuple[int, ...]
    outage_block_count: int
    stalled_block_count: int
    memory_cache_mib: int
    disk_cache_mib: int


SMALL_SCALE = Scale(
    is_full_size=False,
    node_count=4,
    block_interval_s=0.25,
    witness_lens=(300 * KIB, MIB + 1, 2 * MIB),
    outage_block_count=40,
    stalled_block_count=40,
    memory_cache_mib=8,
    disk_cache_mib=8,
)
FULL_SCALE = Scale(
    is_full_size=True,
    node_count=12,
    block_interval_s=2.0,
    witness_lens=(20 * MIB, 40 * MIB, 60 * MIB),
    outage_block_count=300,
    stalled_block_count=130,
    memory_cache_mib=256,
    disk_cache_mib=256,
)


@dataclass(frozen=True)
class Read:
    relay: Relay
    height: int
    # From the start of the publish call until the node is due; 0 unless it has just returned.
    grace_s: float
    # From the start of the publish call to the last byte.
    latency_s: Future[float]


class Chain:
    """Publishes one block per interval until `stop`, and has each of `validators` read it."""

    def __init__(self, scale: Scale, producer: Relay, validators: list[Relay]) -> None:
        self.scale = scale
        # The relay and the public key of the producer, by the first height of its turn.
        self.turns = {1: (producer, producer.producer)}
        self.validators = list(validators)
        self.height = 0
        self.reads: list[Read] = []
        self._start_time = time.monotonic()
        # Each witness is a window into these bytes, at an offset that depends on its height.
        self._bytes = random.randbytes(max(scale.witness_lens) + MIB)
        self._lock = threading.Lock()
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(max_workers=256)
        self._publishes: list[Future[object]] = []
        self._production = self._executor.submit(self._produce_blocks)

    def get_witness(self, height: int) -> memoryview:
        witness_len = self.scale.witness_lens[height % len(self.scale.witness_lens)]
        return memoryview(self._bytes)[height : height + witness_len]

    def get_turn(self, height: int) -> tuple[Relay, str]:
        return self.turns[max(first for first in self.turns if first <= height)]

    def read_witness(self, relay: Relay, height: int) -> None:
        relay.call("POST", "/v1/headers", build_header(height, self.get_turn(height)[1]))
        query = f"?timeout_ms={TIMEOUT_S * 1000}&stream=true"
        body = relay.call("GET", f"/v1/witnesses/{format_block(height)}{query}").body
        is_equal = len(body) == len(self.get_witness(height)) and self._bytes.startswith(
            body, height
        )
        assert is_equal, f"{relay.directory.name} delivered other bytes at height {height}"

    def add_validator(self, relay: Relay) -> None:
        """Call this as soon as the API responds, so that the time to get ready is measured too."""
        with self._lock:
            self.validators.append(relay)
        if self.scale.is_full_size:
            assert time.monotonic() <= relay.start_time + RETURN_GRACE_S, "a due block was not read"

    def remove_validator(self, relay: Relay) -> None:
        """Return when the reads at `relay`, and the publishes that have begun, are finished."""
        with self._lock:
            self.validators.remove(relay)
            pending_reads = [read for read in self.reads if read.relay is relay]
            publishes = list(self._publishes)
        for publish in publishes:
            publish.result()
        for read in pending_reads:
            read.latency_s.result()

    @contextmanager
    def hold_height(self) -> Iterator[int]:
        """Yield the current height. At small scale, delay the next block until the context ends.

        At full size the chain continues, because that test measures the deadline under load.
        """
        with nullcontext() if self.scale.is_full_size else self._lock:
            yield self.height

    def wait_for_height(self, height: int) -> None:
        while (current_height := self.height) < height:
            wait_until(lambda: self.height > current_height, "the next block")

    def wait_for_blocks(self, block_count: int) -> None:
        self.wait_for_height(self.height + block_count)

    def stop(self) -> None:
        self._stop_event.set()
        self._production.result()
        self._executor.shutdown()

    def stop_and_check(self) -> None:
        """Assert that every read succeeded, at full size in time, and that no relay has evidence."""
        self.stop()
        for publish in self._publishes:
            publish.result()
        reads = sorted(self.reads, key=lambda read: read.latency_s.result())
        due_reads = [read for read in reads if read.grace_s == 0]
        median, worst = due_reads[len(due_reads) // 2], due_reads[-1]
        print(f"\n{self.height} blocks, {len(due_reads)} due reads of {len(reads)}")
        for name, read in (("median", median), ("worst", worst), ("worst of all", reads[-1])):
            print(f"{name}: {read.latency_s.result() * 1000:.0f} ms")
        for relay in self.validators:
            assert relay.get_json("/v1/evidence") == []
        if self.scale.is_full_size:
            for read in reversed(reads):
                is_in_time = read.latency_s.result() <= read.grace_s + DEADLINE_S
                assert is_in_time, read.relay.run_cli("timeline", read.height)

    def _produce_blocks(self) -> None:
        due_time = time.monotonic()
        while not self._stop_event.wait(max(0.0, due_time - time.monotonic())):
            with self._lock:
                height, start_time = self.height + 1, time.monotonic()
                path = f"/v1/witnesses/{format_block(height)}"
                publish = self.get_turn(height)[0].call
                self._publishes.append(
                    self._executor.submit(publish, "PUT", path, self.get_witness(height))
                )
                for relay in self.validators:
                    has_returned = relay.start_time > self._start_time
                    grace_s = relay.start_time + RETURN_GRACE_S - start_time if has_returned else 0
                    latency_s = self._executor.submit(self._time_read, relay, height, start_time)
                    self.reads.append(Read(relay, height, max(0.0, grace_s), latency_s))
                self.height = height
            due_time += self.scale.block_interval_s

    def _time_read(self, relay: Relay, height: int, start_time: float) -> float:
        self.read_witness(relay, height)
        return time.monotonic() - start_time
