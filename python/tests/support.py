"""Helpers for tests on real clusters."""

import os
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import tensorkeel as tk

T = TypeVar("T")

KIB, MIB = 1 << 10, 1 << 20
# Only a failing test waits this long.
TIMEOUT_S = 60


class Contents(NamedTuple):
    """The arguments of an append."""

    keys: list[bytes]
    buffers: list[bytes]

    def __add__(self, other: "Contents") -> "Contents":  # type: ignore[override]
        return Contents(self.keys + other.keys, self.buffers + other.buffers)

    def first(self, count: int) -> "Contents":
        return Contents(self.keys[:count], self.buffers[:count])


def fresh(count: int, size: int = 4 * KIB) -> Contents:
    """Blocks that were never stored before."""
    return Contents([os.urandom(32) for _ in range(count)], [os.urandom(size) for _ in range(count)])


def holds(blocks: tk.Blocks, expected: Contents) -> bool:
    """Whether ``blocks`` are exactly these, with none missed. Releases them."""
    with blocks:
        found = Contents([block.key for block in blocks], [bytes(block.data) for block in blocks])
        return found == expected and blocks.missed == 0


def until(condition: Callable[[], object], timeout_s: float = TIMEOUT_S) -> None:
    """Waits for something that another process brings about."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, "the condition never came true"
        time.sleep(0.005)


def retried(call: Callable[[], T]) -> T:
    """Repeats a call for as long as its errors say that this is safe."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return call()
        except (tk.Unavailable, tk.Unconfirmed):
            if time.monotonic() > deadline:
                raise
            time.sleep(0.005)


def churn(cache: tk.Cache, total_bytes: int) -> None:
    """Writes and frees this much, so that memory that is not pinned gets overwritten."""
    for _ in range(total_bytes // (4 * MIB)):
        retried(lambda: cache.open("churn")).append(*fresh(16, 256 * KIB))
        cache.free("churn")
