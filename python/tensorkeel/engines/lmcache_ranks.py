"""Brings together what an engine's ranks give LMCache's server for the same tokens.

The server stores each rank's objects in tasks of their own, in any order and grouping. A *chunk* is the
objects of all ranks for one stretch of tokens. The key of the first rank names it.
"""

import threading
import time
from concurrent.futures import Future, wait
from dataclasses import dataclass, field, replace
from typing import Any

from lmcache.v1.distributed.api import ObjectKey


def kv_ranks(key: Any) -> list[int]:
    """The ``kv_rank`` of each rank of the key's engine. One that is of an unknown form stands alone."""
    size = key.kv_rank >> 24 & 0xFF
    ranks = [ObjectKey.ComputeKVRank(size, rank, size, rank) for rank in range(size)]
    return ranks if key.kv_rank in ranks else [key.kv_rank]


def chunk_of(key: Any) -> Any:
    """The name of the key's chunk."""
    return replace(key, kv_rank=kv_ranks(key)[0])


def keys_of(chunks: list[Any]) -> list[Any]:
    """The keys of their objects, in the order in which they are stored."""
    return [replace(chunk, kv_rank=rank) for chunk in chunks for rank in kv_ranks(chunk)]


@dataclass
class Chunk:
    """LMCache must keep its objects until it has an outcome."""

    name: Any
    deadline: float
    objects: dict[Any, Any] = field(default_factory=dict)
    is_stored: Future[bool] = field(default_factory=Future)


class Gathering:
    """The chunks that still lack a rank. Each is given up ``timeout`` seconds after its first came."""

    def __init__(self, timeout: float) -> None:
        self._timeout, self._lock = timeout, threading.Lock()
        self._partial: dict[Any, Chunk] = {}

    def add(self, objects: dict[Any, Any]) -> tuple[list[Chunk], list[Chunk]]:
        """The chunks of these objects, and those of them that are now whole, for the caller to store."""
        own, whole, deadline = [], [], time.monotonic() + self._timeout
        with self._lock:
            for key, stored in objects.items():
                name = chunk_of(key)
                own.append(chunk := self._partial.setdefault(name, Chunk(name, deadline)))
                chunk.objects.setdefault(key, stored)
                if len(chunk.objects) == len(kv_ranks(key)):
                    whole.append(self._partial.pop(name))
        return own, whole

    def wait_for(self, chunks: list[Chunk]) -> bool:
        """Whether all have been stored. None of their objects is read afterwards."""
        for chunk in chunks:
            wait([chunk.is_stored], max(0, chunk.deadline - time.monotonic()))
            self._give_up(chunk)
        wait([chunk.is_stored for chunk in chunks])
        return all(chunk.is_stored.result() for chunk in chunks)

    def close(self) -> None:
        """Nobody waits for a rank any more."""
        for chunk in list(self._partial.values()):
            self._give_up(chunk)

    def _give_up(self, chunk: Chunk) -> None:
        with self._lock:
            if self._partial.get(chunk.name) is chunk:
                self._partial.pop(chunk.name).is_stored.set_result(False)
