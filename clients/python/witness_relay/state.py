"""What a validator has said and read, and which part of it the relay lacks."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, NamedTuple

from .client import Json, RelayError, create_api_error, parse_hash
from .view import View, check_unsigned, parse_key

# Bounds the headers, roots and verdicts: three days of blocks. The oldest are dropped.
BLOCK_COUNT_MAX = 131_072
# More than a relay keeps.
ROSTER_COUNT_MAX = 16

# A height and a block hash.
Block = tuple[int, str]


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
    sent_target: Target | None = None
    # The latest answer, if that was an error.
    refusal: RelayError | None = None
    # Of the current process's first 409 for a verdict.
    conflict_time: float | None = None

    def is_rejected(self) -> bool:
        return self.refusal is not None and not self.refusal.retryable

    def is_due(self, target: Target) -> bool:
        return self.sent_target != target and not self.is_rejected()


class State:
    def __init__(self) -> None:
        # No process has this instance, so the first request is answered with the actual one.
        self.target = Target("unknown", 0)
        self.last_sequence = 0
        self.view, self.view_entry, self.finality = View(), Entry({}), Entry({"height": 0})
        self.rosters: dict[int, Entry] = {}
        # In the order of the calls: the relay takes the last header as the tip.
        self.headers: dict[Block, Entry] = {}
        self.verdicts: dict[tuple[Block, str], Entry] = {}
        # By producer, because a failover can give a block a second witness. Neither finality nor a
        # rollback removes a root.
        self.roots: dict[tuple[Block, str], str] = {}
        # Why an invalid verdict was discarded, until a call has raised it.
        self.blame_error: RelayError | None = None

    def create_entry(self, body: Json) -> Entry:
        self.last_sequence += 1
        return Entry(body, self.last_sequence)

    def replace_instance(self, previous: Target, instance: str | None) -> None:
        if instance and previous == self.target:
            self.target = previous._replace(instance=instance)
            for verdict in self.verdicts.values():
                verdict.conflict_time = None

    def merge_view(self, update: Json, headers: Iterable[Json]) -> None:
        view, headers = self.view.merge(update), list(map(parse_header, headers))
        if view.epoch > self.target.epoch:
            self.target, self.finality = (
                self.target._replace(epoch=view.epoch),
                Entry({"height": 0}),
            )
            remove_entries(self.headers, lambda block, _: block[0] > view.finalized_height)
        self.view, self.view_entry = view, Entry({})
        self.add_finality(view.finalized_height)
        self.add_headers(headers)

    def add_finality(self, height: int) -> None:
        update = {"epoch": self.view.epoch, "turns": [], "finalized_height": height}
        self.view = self.view.merge(update)
        if height > self.finality.body["height"] or self.finality.is_rejected():
            self.finality = self.create_entry({"height": self.view.finalized_height})

    def add_headers(self, headers: Iterable[Json]) -> None:
        for header in list(map(parse_header, headers)):
            block = header["height"], header["block_hash"]
            if root := header.pop("witness_root", None):
                append_item(self.roots, (block, header["producer"]), root, BLOCK_COUNT_MAX)
            append_item(self.headers, block, self.create_entry(header), BLOCK_COUNT_MAX)

    def add_roster(self, roster: Json) -> Entry:
        """Replace an equal roster, and one of the same version that no relay has taken."""

        def is_replaced(_: int, old: Entry) -> bool:
            is_corrected = old.body["version"] == version and old.sent_target is None
            return is_corrected or old.is_rejected() or old.body == roster

        version, entry = check_unsigned(roster["version"]), self.create_entry(roster)
        remove_entries(self.rosters, is_replaced)
        append_item(self.rosters, entry.sequence, entry, ROSTER_COUNT_MAX)
        return entry

    def add_verdict(self, block: Block, root: str, result: str) -> Entry:
        entry = self.create_entry({"result": result, "witness_root": root})
        append_item(self.verdicts, (block, root), entry, BLOCK_COUNT_MAX)
        return entry

    def find_producer(self, block: Block) -> str:
        """Return the producer that the header of `block` names, or else the schedule."""
        header = self.headers.get(block)
        return header.body["producer"] if header else self.view.find_producer(block[0])

    def find_root(self, block: Block, producer: str) -> str | None:
        """Fall back to a root that was read while the block's producer was unknown."""
        return self.roots.get((block, producer)) or self.roots.get((block, ""))

    def build_header(self, header: Json) -> Json:
        root = self.find_root((header["height"], header["block_hash"]), header["producer"])
        return ({"witness_root": root} if root else {}) | header

    def record_root(self, source: Target, block: Block, producer: str, root: str) -> None:
        """Raise if the block and its producer have another root, or after a rollback."""
        if (expected := self.find_root(block, producer)) not in (None, root):
            message = f"the relay has witness_root {root}, but the session has {expected}"
            raise create_api_error(409, "witness_conflict", message)
        append_item(self.roots, (block, producer), root, BLOCK_COUNT_MAX)
        if source != self.target and (header := self.headers.get(block)):
            # A new process may have got the header during the request, and so without this root.
            self.headers[block] = Entry(header.body, header.sequence)
        self.check_epoch(source.epoch)

    def check_epoch(self, epoch: int) -> None:
        if epoch != self.target.epoch:
            message = f"`put_chain` has raised the epoch to {self.target.epoch} during this call"
            raise create_api_error(409, "stale_epoch", message)

    def list_blames(self, height: int) -> list[tuple[int, Entry]]:
        """Return the invalid verdicts up to `height` that the relay lacks, with their heights.

        With that finality, the relay might never learn whom to blame.
        """
        return [
            (block[0], entry)
            for (block, _), entry in self.verdicts.items()
            if block[0] <= height
            and entry.body["result"] == "invalid"
            and entry.is_due(self.target)
        ]

    def prune_finalized(self, finality: Entry) -> None:
        """Discard what `finality` has made obsolete, unless the validator said it later."""
        height, sequence = finality.body["height"], finality.sequence
        remove_entries(self.headers, lambda key, it: it.sequence < sequence and key[0] <= height)
        remove_entries(
            self.verdicts, lambda key, it: it.sequence < sequence and key[0][0] <= height
        )
        rosters = [it.body for it in self.rosters.values() if it.sent_target]
        versions = [it["version"] for it in rosters if it.get("effective_height", 0) <= height]
        remove_entries(self.rosters, lambda _, it: it.body["version"] < max(versions, default=0))

    def take_error(self) -> RelayError | None:
        """Return why an invalid verdict was discarded, or else why an entry is still due."""
        error, self.blame_error = self.blame_error, None
        entries = [*self.rosters.values(), *self.verdicts.values()]
        refusals = (it.refusal for it in entries if it.refusal and it.is_due(self.target))
        return error or next(refusals, self.finality.refusal)


def parse_header(header: Json) -> Json:
    root = header.get("witness_root")
    return {
        "height": check_unsigned(header["height"]),
        "block_hash": parse_hash(header["block_hash"]),
        "producer": parse_key(header["producer"]),
    } | ({"witness_root": parse_hash(root)} if root else {})


def append_item(items: dict[Any, Any], key: object, value: object, count_max: int) -> None:
    """Make `key` the last item, and drop the first one beyond `count_max`."""
    items.pop(key, None)
    items[key] = value
    if len(items) > count_max:
        del items[next(iter(items))]


def remove_entries(entries: dict[Any, Entry], is_removed: Callable[[Any, Entry], bool]) -> None:
    for key in [key for key, entry in entries.items() if is_removed(key, entry)]:
        del entries[key]
