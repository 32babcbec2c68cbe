"""The validator's view of the chain, merged by the rules of PUT /v1/chain."""

import re
from bisect import bisect_left
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

from .client import parse_hash
from .errors import Json, create_api_error

# The relay's limits.
EPOCH_MAX = (1 << 53) - 1
TURN_COUNT_MAX = 65_536
# Three days of heights, whose turns a relay needs to serve its peers.
FINAL_HEIGHT_COUNT = 131_072


class Turn(NamedTuple):
    first_height: int
    last_height: int
    producer: str
    version: int


@dataclass(frozen=True)
class View:
    """`turns` are disjoint and ascending. A `finalized_height` or `roster_version` of 0 is none."""

    epoch: int = 0
    turns: tuple[Turn, ...] = ()
    finalized_height: int = 0
    roster_version: int = 0

    def merge(self, update: Json) -> "View":
        if unknown_fields := update.keys() - vars(self).keys():
            raise ValueError(f"the view has the unknown fields {sorted(unknown_fields)}")
        epoch = check_unsigned(update["epoch"], EPOCH_MAX)
        if epoch < self.epoch:
            message = f"epoch {epoch} is below the session's epoch {self.epoch}"
            raise create_api_error(409, "stale_epoch", message)
        base = self if epoch == self.epoch else View()
        turns = list(base.turns)
        for turn in update["turns"]:
            insert_turn(turns, Turn(**turn | {"producer": parse_key(turn["producer"])}))
        height = max(base.finalized_height, check_unsigned(update.get("finalized_height") or 0))
        if height and search_turn(turns, height) == len(turns):
            message = f"finalized_height {height} is above the session's last turn"
            raise create_api_error(409, "finality_above_schedule", message)
        index = max(search_turn(turns, height - FINAL_HEIGHT_COUNT), len(turns) - TURN_COUNT_MAX)
        if index > search_turn(turns, height):
            message = f"the schedule has more than {TURN_COUNT_MAX} turns that are not final"
            raise create_api_error(400, "invalid_request", message)
        roster_version = max(base.roster_version, check_unsigned(update.get("roster_version") or 0))
        return View(epoch, tuple(turns[index:]), height, roster_version)

    def find_producer(self, height: int) -> str:
        """Return the producer of `height`, or an empty string."""
        index = search_turn(self.turns, height)
        is_scheduled = index < len(self.turns) and self.turns[index].first_height <= height
        return self.turns[index].producer if is_scheduled else ""


def search_turn(turns: list[Turn] | tuple[Turn, ...], height: int) -> int:
    """Return the index of the first turn that ends at `height` or later."""
    return bisect_left(turns, height, key=lambda turn: turn.last_height)


def insert_turn(turns: list[Turn], added: Turn) -> None:
    """Give `added` the heights that have a lower version or none."""
    check_unsigned(added.version)
    if check_unsigned(added.first_height) > check_unsigned(added.last_height):
        message = f"first_height {added.first_height} is above last_height {added.last_height}"
        raise create_api_error(400, "invalid_request", message)
    start = end = search_turn(turns, added.first_height)
    while end < len(turns) and turns[end].first_height <= added.last_height:
        end += 1
    bounds = {h for it in [*turns[start:end], added] for h in (it.first_height, it.last_height + 1)}
    parts: list[Turn] = []
    for height, next_height in pairwise(sorted(bounds)):
        candidates = [*turns[(index := search_turn(turns, height)) : index + 1], added]
        candidates = [it for it in candidates if it.first_height <= height <= it.last_height]
        turn = max(candidates, key=lambda it: it.version)
        if any(it.version == turn.version and it.producer != turn.producer for it in candidates):
            message = f"version {turn.version} names two producers for height {height}"
            raise create_api_error(409, "schedule_conflict", message)
        if parts and (parts[-1].producer, parts[-1].version) == (turn.producer, turn.version):
            height = parts.pop().first_height
        parts.append(turn._replace(first_height=height, last_height=next_height - 1))
    turns[start:end] = parts


# A session resends what it remembers, so one malformed value would fail every later call.


def check_unsigned(value: object, limit: int = (1 << 64) - 1) -> int:
    if type(value) is not int or not 0 <= value <= limit:
        message = f"{value!r} is not an integer from 0 to {limit}"
        raise create_api_error(400, "invalid_request", message)
    return value


def parse_key(text: str) -> str:
    """Like `parse_hash`, for an Ed25519 key or a secp256k1 address."""
    if match := re.fullmatch("(?:0x)?(?:0{24})?([0-9a-f]{40})", text.lower()):
        return match[1]
    return parse_hash(text)
