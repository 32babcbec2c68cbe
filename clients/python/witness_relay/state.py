"""What a validator has said and read, and which part of it the relay lacks."""

import copy
import weakref
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeVar

from .client import Block, parse_hash
from .errors import Json, RelayError, create_api_error, describe_change
from .fork import LatestBodies, Ownership
from .view import View, check_unsigned, parse_key

Key = TypeVar("Key")

# Bounds the roots, and the delivered headers and verdicts: three days of blocks.
BLOCK_COUNT_MAX = 131_072
# So many more are dropped together, because that takes a pass over all.
EXCESS_COUNT_MAX = 4096
# More than a relay keeps.
ROSTER_COUNT_MAX = 16


class Target(NamedTuple):
    """One relay process in one epoch."""

    instance: str
    epoch: int


@dataclass(eq=False)
class Entry:
    """A request's body. A change replaces the entry, so an answer marks only what was sent."""

    body: Json
    # The order of the validator's calls.
    sequence: int = 0
    # The latest process that has applied it.
    sent_target: Target | None = None
    # The latest answer, if that was an error.
    refusal: RelayError | None = None
    # Of the current process's first 409 for a verdict.
    conflict_time: float | None = None
    # That process has lacked the verdict's commitment for too long, so no call waits for it.
    is_overdue: bool = False
    # From before a fork, so the session's owner delivers it.
    is_inherited: bool = False
    # The later entry whose answer the calls of this one return.
    replacement: "Entry | None" = None

    def replace_entry(self, old: "Entry", target: Target) -> None:
        """Make the calls that wait for `old` depend on this entry, `synchronize` included."""
        if old.is_due(target) or old.is_unwritten():
            old.replacement, self.refusal = self, describe_change()

    def is_rejected(self) -> bool:
        return self.refusal is not None and not self.refusal.retryable

    def is_due(self, target: Target) -> bool:
        return self.sent_target != target and not (self.is_rejected() or self.is_inherited)

    def is_awaited(self, target: Target) -> bool:
        return self.is_due(target) and not self.is_overdue

    def is_unwritten(self) -> bool:
        """After a 507 the process has applied the update, and retries the write while it runs."""
        return self.refusal is not None and self.refusal.status == 507 and not self.is_inherited

    def get_error(self) -> RelayError | None:
        error = copy.copy(self.refusal)
        if error and self.is_overdue:
            error.retryable, error.body = False, error.body | {"retryable": False}
        return error


@dataclass(eq=False)
class OpenRange:
    heights: range
    # That of its call.
    sequence: int


class State:
    def __init__(self) -> None:
        # No process has this instance, so the first request is answered with the actual one.
        self.target = Target("unknown", 0)
        self.last_sequence = 0
        self.view, self.view_entry, self.finality = View(), Entry({}), Entry({"height": 0})
        # The latest one that a relay has confirmed.
        self.stored_finality = self.finality
        self.ownership, self.latest_bodies = Ownership(), LatestBodies()
        self.open_ranges: weakref.WeakSet[OpenRange] = weakref.WeakSet()
        self.rosters: dict[int, Entry] = {}
        # In the order of the calls: the relay takes the last header as the tip.
        self.headers: dict[Block, Entry] = {}
        # Those of `headers` that `target` lacks.
        self.due_headers: dict[Block, Entry] = {}
        self.verdicts: dict[tuple[Block, str], Entry] = {}
        # By producer, because a failover can give a block a second witness. Neither finality nor a
        # rollback removes a root.
        self.roots: dict[tuple[Block, str], str] = {}
        # The attempts to publish a block that the relay has not refused without a signature.
        self.publish_counts: dict[Block, int] = {}
        # The rosters and invalid verdicts that the relay has not taken, until a call has raised that.
        self.unreported_entries: dict[Entry, None] = {}

    def create_sequence(self) -> int:
        self.last_sequence += 1
        return self.last_sequence

    def replace_instance(self, previous: Target, instance: str) -> None:
        if previous == self.target:
            self.target = previous._replace(instance=instance)
            self.mark_headers_due()
            for verdict in self.verdicts.values():
                verdict.conflict_time, verdict.is_overdue = None, False

    def mark_headers_due(self) -> None:
        self.due_headers = {block: it for block, it in self.headers.items() if not it.is_inherited}

    def list_entries(self) -> list[Entry]:
        entries = [*self.rosters.values(), *self.headers.values(), *self.verdicts.values()]
        return [self.view_entry, self.finality, *entries]

    def inherit_entries(self) -> None:
        for entry in self.list_entries():
            entry.is_inherited = True
        self.due_headers, self.unreported_entries = {}, {}

    def take_ownership(self) -> None:
        """Deliver the inherited entries from now on, as to a new relay process."""
        self.ownership = Ownership()
        for entry in self.list_entries():
            entry.is_inherited = False
        self.view_entry = Entry({})
        self.mark_headers_due()

    def find_header(self, block: Block) -> Entry | None:
        """Discard the header of `block` if another process has corrected it."""
        entry = self.headers.get(block)
        if entry and any(
            self.latest_bodies.is_superseded(*it)
            for it in list_claims(self.build_header(entry.body))
        ):
            del self.headers[block]
            self.due_headers.pop(block, None)
            return None
        return entry

    def list_due_headers(self) -> list[Entry]:
        return [entry for block in list(self.due_headers) if (entry := self.find_header(block))]

    def discard_superseded(self, entries: dict[Key, Entry], key: Key, shared_key: Hashable) -> None:
        """Remove the item `key` if another process has corrected it."""
        if key in entries and self.latest_bodies.is_superseded(shared_key, entries[key].body):
            del entries[key]

    def merge_view(self, update: Json, headers: list[Json]) -> None:
        view = self.view.merge(update)
        if view.epoch > self.target.epoch:
            self.target = self.target._replace(epoch=view.epoch)
            self.finality = Entry({"height": 0})
            remove_entries(self.headers, lambda block, _: block[0] > view.finalized_height)
            self.mark_headers_due()
        self.view, self.view_entry = view, Entry({})
        self.add_finality(update.get("finalized_height") or 0)
        self.add_headers(headers)

    def add_finality(self, height: int) -> None:
        update = {"epoch": self.view.epoch, "turns": [], "finalized_height": height}
        self.view = self.view.merge(update)
        is_repeated = self.finality.is_rejected() or (height and self.finality.is_inherited)
        if height > self.finality.body["height"] or is_repeated:
            self.finality = Entry({"height": self.view.finalized_height}, self.create_sequence())

    def add_headers(self, headers: list[Json], sequence: int = 0) -> None:
        """`sequence` is that of the call, by default a new one. A later call's header prevails."""
        sequence = sequence or self.create_sequence()
        for header in headers:
            block = get_block(header)
            if block in self.headers and self.headers[block].sequence > sequence:
                continue
            if root := header.get("witness_root"):
                self.set_root(block, header["producer"], root)
                self.latest_bodies.record_body((block, header["producer"]), root)
            self.latest_bodies.record_body(block, header["producer"])
            entry = Entry(header, sequence)
            append_item(self.headers, block, entry)
            append_item(self.due_headers, block, entry)

    def open_range(self, heights: range) -> OpenRange:
        self.open_ranges.add(open_range := OpenRange(heights, self.create_sequence()))
        return open_range

    def add_range_headers(self, epoch: int, sequence: int, headers: list[Json]) -> list[Json]:
        """Add the headers that are not yet known, and return each one with its corrections."""
        self.check_epoch(epoch)
        known = {block for block, entry in self.headers.items() if entry.sequence >= sequence}
        self.add_headers([it for it in headers if get_block(it) not in known], sequence)
        return [self.build_header(self.headers[get_block(it)].body) for it in headers]

    def mark_headers_sent(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if self.due_headers.get(block := get_block(entry.body)) is entry:
                del self.due_headers[block]
        if not self.due_headers:
            self.trim_items(self.headers, lambda block: block[0])

    def add_roster(self, roster: Json) -> Entry:
        """Replace an equal roster, and one of the same version that no relay has taken."""
        entry = Entry(roster, self.create_sequence())
        excess_count = len(self.rosters) + 1 - ROSTER_COUNT_MAX
        for index, (key, old) in enumerate(list(self.rosters.items())):
            is_corrected = old.body["version"] == roster["version"] and old.sent_target is None
            if is_corrected or old.body == roster:
                self.unreported_entries.pop(self.rosters.pop(key), None)
                entry.replace_entry(old, self.target)
            elif old.is_rejected() or (
                index < excess_count and old.sent_target and not old.is_unwritten()
            ):
                del self.rosters[key]
        self.latest_bodies.record_body(roster["version"], roster)
        self.rosters[entry.sequence] = entry
        return entry

    def add_verdict(self, block: Block, root: str, result: str) -> Entry:
        entry = Entry({"result": result, "witness_root": root}, self.create_sequence())
        if old := self.verdicts.get((block, root)):
            self.unreported_entries.pop(old, None)
            entry.replace_entry(old, self.target)
        self.latest_bodies.record_body((block, root), entry.body)
        append_item(self.verdicts, (block, root), entry)
        self.trim_items(
            self.verdicts,
            lambda key: key[0][0],
            lambda key: (
                self.verdicts[key].is_awaited(self.target) or self.verdicts[key].is_unwritten()
            ),
        )
        return entry

    def set_root(self, block: Block, producer: str, root: str) -> None:
        append_item(self.roots, (block, producer), root)
        self.trim_items(self.roots, lambda key: key[0][0])

    def trim_items(
        self,
        items: dict[Key, Any],
        get_height: Callable[[Key], int],
        is_pending: Callable[[Key], bool] = lambda _: False,
    ) -> None:
        """Drop the oldest items beyond `BLOCK_COUNT_MAX`, first those at final heights."""
        if len(items) >= BLOCK_COUNT_MAX + EXCESS_COUNT_MAX:
            keys = [key for key in items if not is_pending(key)]
            keys.sort(key=lambda key: get_height(key) > self.view.finalized_height)
            for key in keys[: len(items) - BLOCK_COUNT_MAX]:
                del items[key]

    def build_header(self, header: Json) -> Json:
        root = self.roots.get((get_block(header), header["producer"]))
        return header | {"witness_root": root} if root else header

    def start_publish(self, block: Block) -> str:
        """Count an attempt, and return the parameters that restrict its signature."""
        append_item(self.publish_counts, block, self.publish_counts.get(block, 0) + 1)
        self.trim_items(self.publish_counts, lambda block: block[0])
        if not (producer := self.view.find_producer(block[0])):
            return ""
        # A relay that has lost its records would sign any bytes.
        root = self.roots.get((block, producer))
        return f"&producer={producer}" + (f"&witness_root={root}" if root else "")

    def record_unsigned_publish(self, block: Block) -> None:
        if block in self.publish_counts:
            self.publish_counts[block] -= 1

    def record_read(self, source: Target, block: Block, producer: str, root: str) -> None:
        """Like `record_root`. Also raise if the block's header now names another producer."""
        if header := self.find_header(block):
            check_producer(header.body, producer)
        self.record_root(source, block, producer, root)

    def record_root(self, source: Target, block: Block, producer: str, root: str) -> None:
        """Raise if the block and its producer have another root, or after a rollback."""
        if (expected := self.roots.get((block, producer))) not in (None, root):
            message = f"the relay has witness_root {root}, but the session has {expected}"
            raise create_api_error(409, "witness_conflict", message)
        self.set_root(block, producer, root)
        if header := self.headers.get(block):
            # The session's owner lacks a root that only this process has read.
            header.is_inherited &= expected is not None
            if source != self.target and not header.is_inherited:
                # A new process may have got the header during the request, and so without this root.
                self.headers[block] = self.due_headers[block] = Entry(header.body, header.sequence)
        self.check_epoch(source.epoch)

    def check_epoch(self, epoch: int) -> None:
        if epoch != self.target.epoch:
            message = f"`put_chain` has raised the epoch to {self.target.epoch} during this call"
            raise create_api_error(409, "stale_epoch", message)

    def has_due_inputs(self, finality: Entry) -> bool:
        """Return whether `finality` would overtake a turn or a header that was given before it."""
        sequences = (it.sequence for it in self.due_headers.values())
        return self.view_entry.is_due(self.target) or any(
            it < finality.sequence for it in sequences
        )

    def list_blames(self, height: int) -> list[tuple[int, Entry]]:
        """Return the invalid verdicts up to `height` that the relay lacks, with their heights.

        With that finality, the relay might never learn whom to blame.
        """
        return [
            (block[0], entry)
            for (block, _), entry in self.verdicts.items()
            if block[0] <= height
            and entry.body["result"] == "invalid"
            and entry.is_awaited(self.target)
        ]

    def prune_finalized(self, finality: Entry) -> None:
        """Discard what the stored `finality` has made obsolete, unless the relay has yet to get it."""
        height, sequence = finality.body["height"], finality.sequence

        def is_obsolete(block: Block, entry: Entry) -> bool:
            return entry.sequence < sequence and block[0] <= height

        def is_needed(block: Block, header: Entry) -> bool:
            """An earlier range would otherwise add its own header again."""
            return block in self.due_headers or any(
                it.sequence < header.sequence and block[0] in it.heights for it in self.open_ranges
            )

        remove_entries(
            self.headers, lambda key, it: is_obsolete(key, it) and not is_needed(key, it)
        )
        remove_entries(
            self.verdicts,
            lambda key, it: is_obsolete(key[0], it) and not it.is_awaited(self.target),
        )
        rosters = [it.body for it in self.rosters.values() if it.sent_target]
        versions = [it["version"] for it in rosters if it.get("effective_height", 0) <= height]
        remove_entries(self.rosters, lambda _, it: it.body["version"] < max(versions, default=0))

    def take_answer(self, entry: Entry) -> RelayError | None:
        """Return the refusal of a roster or a verdict, or of its replacement.

        There is no retryable one for an entry that a stored finality has made obsolete.
        """
        while entry.replacement and not entry.is_rejected():
            entry = entry.replacement
        self.unreported_entries.pop(entry, None)
        error = entry.get_error()
        if error and error.retryable:
            is_retained = entry in self.verdicts.values() or entry in self.rosters.values()
            return error if is_retained else None
        return error

    def get_finality_error(self, height: int) -> RelayError | None:
        """Return None if the current process has stored a finality of at least `height`."""
        stored = self.stored_finality
        if not height or (stored.sent_target == self.target and stored.body["height"] >= height):
            return None
        return self.finality.refusal or describe_change()

    def take_error(self, finality: Entry) -> RelayError | None:
        """Return why the relay has not taken an entry, once for each, or else why one is pending.

        `finality` is the latest one at the start of the call.
        """
        for entry in list(self.unreported_entries):
            del self.unreported_entries[entry]
            if (error := entry.get_error()) and not error.retryable:
                return error
        entries = [*self.rosters.values(), *self.verdicts.values()]
        errors = [it.refusal for it in entries if it.is_awaited(self.target) or it.is_unwritten()]
        height = 0 if finality.is_inherited else finality.body["height"]
        return next(filter(None, errors), self.get_finality_error(height))


def parse_block(height: int, block_hash: str) -> Block:
    return check_unsigned(height), parse_hash(block_hash)


def parse_headers(headers: Iterable[Json]) -> list[Json]:
    return [
        {
            "height": check_unsigned(header["height"]),
            "block_hash": parse_hash(header["block_hash"]),
            "producer": parse_key(header["producer"]),
        }
        | ({"witness_root": parse_hash(root)} if (root := header.get("witness_root")) else {})
        for header in headers
    ]


def get_block(header: Json) -> Block:
    return header["height"], header["block_hash"]


def list_claims(header: Json) -> list[tuple[Hashable, object]]:
    """Return what a later header can correct: the block's producer, and that producer's root."""
    block, producer, root = get_block(header), header["producer"], header.get("witness_root")
    return [(block, producer), ((block, producer), root)] if root else [(block, producer)]


def check_producer(header: Json, producer: str) -> None:
    if header["producer"] != producer:
        message = f"the witness is that of {producer}, but its header names {header['producer']}"
        body = {"code": "witness_not_available", "state": "header_mismatch"}
        raise RelayError(message, True, 404, body)


def append_item(items: dict[Any, Any], key: object, value: object) -> None:
    """Make `key` the last item."""
    items.pop(key, None)
    items[key] = value


def remove_entries(entries: dict[Any, Entry], is_removed: Callable[[Any, Entry], bool]) -> None:
    for key in [key for key, entry in entries.items() if is_removed(key, entry)]:
        del entries[key]
