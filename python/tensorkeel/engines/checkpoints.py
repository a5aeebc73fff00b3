"""A hybrid model resumes only where the window or state of its other layers was stored: at a checkpoint."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


def nearest(blocks: int, timeout: float, find: Callable[[int], T | None]) -> tuple[int, T | None]:
    """After how many blocks, at most so many, ``find`` gives a checkpoint, and what it gives. Else 0.

    Each step back is a small call, and stands for a block that must be computed again anyway.
    """
    deadline = time.monotonic() + timeout
    for count in range(blocks, 0, -1):
        if checkpoint := find(count):
            return count, checkpoint
        if time.monotonic() > deadline:
            break
    return 0, None
