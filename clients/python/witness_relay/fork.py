"""What the copies of a session share after a fork.

A copy learns of no later update of another process. So only the session's owner gives a new relay
process the inherited state, and no process sends an entry that another one has corrected.
"""

import mmap
import os
import socket
import struct
import weakref
from collections.abc import Hashable

# The hashes of a key and of its latest body.
SLOT = struct.Struct("qq")
# Several slots for each entry that a session retains. Only the pages in use take memory.
SLOT_COUNT = 1 << 19

_fork_count = 0
_ownerships: "weakref.WeakSet[Ownership]" = weakref.WeakSet()


def get_process_key() -> tuple[int, int]:
    """Identify this process, also if it has the ID of an ancestor that has exited."""
    return os.getpid(), _fork_count


class Ownership:
    """Belongs to the process that has created it, until that calls `release` or exits."""

    def __init__(self) -> None:
        self._process_key = get_process_key()
        # Only the owner keeps the first socket open, so the second one ends with it.
        self._owner_socket, self._observer_socket = socket.socketpair()
        self._observer_socket.setblocking(False)
        weakref.finalize(self, self._owner_socket.close).atexit = False
        weakref.finalize(self, self._observer_socket.close).atexit = False
        self._instance_hash = memoryview(mmap.mmap(-1, 8)).cast("q")
        _ownerships.add(self)

    def is_local(self) -> bool:
        return self._process_key == get_process_key()

    def release(self) -> None:
        """Has no effect in another process than the owner."""
        self._owner_socket.close()

    def is_released(self) -> bool:
        try:
            return not self._observer_socket.recv(1, socket.MSG_PEEK)
        except OSError as error:
            return not isinstance(error, BlockingIOError)

    def mark_initialized(self, instance: str) -> None:
        """Record that the relay process `instance` has the owner's view, headers and roots."""
        self._instance_hash[0] = hash(instance)

    def is_initialized(self, instance: str) -> bool:
        return self._instance_hash[0] == hash(instance)


class LatestBodies:
    """The latest body that any process has given for a key. A key evicts another one from its slot."""

    def __init__(self) -> None:
        self._slots = mmap.mmap(-1, SLOT_COUNT * SLOT.size)

    def record_body(self, key: Hashable, body: object) -> None:
        SLOT.pack_into(self._slots, compute_offset(key), hash(key), hash(repr(body)))

    def is_superseded(self, key: Hashable, body: object) -> bool:
        key_hash, body_hash = SLOT.unpack_from(self._slots, compute_offset(key))
        return bool(key_hash == hash(key) and body_hash != hash(repr(body)))


def compute_offset(key: Hashable) -> int:
    return hash(key) % SLOT_COUNT * SLOT.size


def _initialize_child() -> None:
    global _fork_count
    _fork_count += 1
    for ownership in _ownerships:
        ownership.release()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_initialize_child)
