"""The Python client's use of a caller's memory."""

import importlib
import io
from pathlib import Path
from types import ModuleType

import pytest


@pytest.fixture
def client(monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    monkeypatch.syspath_prepend(Path(__file__).parent.parent / "clients/python")
    return importlib.import_module("witness_relay.client")


def test_read_writes_only_inside_the_callers_buffer(client: ModuleType) -> None:
    pool = bytearray(8)
    assert client.read_witness(io.BytesIO(b"abc"), 3, memoryview(pool)[4:]) == b"abc"
    assert client.read_witness(io.BytesIO(b"longer"), 6, memoryview(pool)[:4]) == b"longer"
    assert pool == b"\0\0\0\0abc\0"


def test_memory_of_a_witness_is_reused_after_a_shorter_one(client: ModuleType) -> None:
    first = client.read_witness(io.BytesIO(b"longer"), 6, None)
    second = client.read_witness(io.BytesIO(b"abc"), 3, first)
    assert client.read_witness(io.BytesIO(b"fifth"), 5, second).obj is first.obj
