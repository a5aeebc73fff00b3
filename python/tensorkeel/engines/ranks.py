"""Which of an engine's workers share their records."""

import socket
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

import tensorkeel as tk
from tensorkeel.engines import identity

T = TypeVar("T")

MAX_BLOCK_BYTES = 64 << 20
_MAX_RANKS = 64


class Member(NamedTuple):
    """What one worker tells the others."""

    host: str
    namespace: str
    """The one that it would have alone. Workers with the same cache have the same."""
    name: str = ""
    """No other worker has it. That of the first names the engine."""


class Part(NamedTuple):
    """The arguments of `tensorkeel.Client.cache` for one worker."""

    namespace: str
    rank: int = 0
    ranks: int = 1

    @property
    def max_bytes(self) -> int:
        """The most that its part of a block can have."""
        return MAX_BLOCK_BYTES // self.ranks


class SharedPause:
    """A circuit breaker for ranks that write in the same order, and have no scheduler in common.

    A rank that has waited in vain is one timeout behind, so the others would wait in vain for it next. Pauses
    of a fixed length would end apart, and begin that again. These all end at a tick of the host's clock.
    """

    def __init__(self, timeout: float) -> None:
        self._timeout, self._period = timeout, 4 * timeout
        self._paused_in: float | None = None

    def call(self, write: Callable[[], T | None]) -> T | None:
        """The result of ``write``. It is `None`, and not tried, if one has failed slowly in this period."""
        start = time.monotonic()
        if not self._period or start // self._period == self._paused_in:
            return None
        result = write()
        if result is None and time.monotonic() - start > self._timeout / 2:
            self._paused_in = start // self._period
        return result


def member(namespace: str) -> Member:
    """This worker. Machines may have one name, and containers on one machine may have different nodes."""
    return Member(
        socket.gethostname() + Path("/proc/sys/kernel/random/boot_id").read_text(),
        namespace,
        tk.draw_engine_name(),
    )


def part_of(own: Member, members: Sequence[Member], part_bytes: int) -> Part:
    """The workers on one host share their records, or as many of them as fit in a block."""
    local = list(dict.fromkeys(other.namespace for other in members if other.host == own.host))
    most = max(1, min(_MAX_RANKS, MAX_BLOCK_BYTES // part_bytes))
    record, rank = divmod(local.index(own.namespace), most)
    sharing = local[record * most :][:most]
    if len(sharing) == 1:
        return Part(own.namespace)
    return Part(f"{sharing[0].rpartition('/')[0]}/{identity.digest(sharing)}", rank, len(sharing))
