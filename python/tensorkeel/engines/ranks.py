"""Which of an engine's workers share their records."""

import secrets
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from tensorkeel.engines import identity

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


def member(namespace: str) -> Member:
    """This worker. Machines may have one name, and containers on one machine may have different nodes."""
    return Member(
        socket.gethostname() + Path("/proc/sys/kernel/random/boot_id").read_text(),
        namespace,
        secrets.token_hex(),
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
