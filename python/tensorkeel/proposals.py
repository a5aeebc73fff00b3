"""What a policy may ask for. `tensorkeel.policy` has these names too."""

import json
from collections.abc import Iterable
from dataclasses import asdict, dataclass
from typing import Any

from tensorkeel.load import SessionLoad, ShardLoad


@dataclass(frozen=True)
class Proposal:
    """Made by `move_session`, `move_shard` or `split_shard`."""

    action: dict[str, Any]
    reason: str


def move_session(session: SessionLoad, to: str, reason: str) -> Proposal:
    """Proposes node ``to`` as the session's home."""
    name = {"name": session.name, "namespace": session.namespace}
    return Proposal({"move_session": {"session": name, "to": to}}, reason)


def move_shard(shard: ShardLoad, to: str, reason: str) -> Proposal:
    """Proposes node ``to`` as the shard's owner."""
    return Proposal({"move_shard": {"shard": shard.shard, "to": to}}, reason)


def split_shard(shard: ShardLoad, parts: int, reason: str) -> Proposal:
    """Proposes to divide the shard into 2, 4, 8 or 16 parts. They never merge again."""
    return Proposal({"split_shard": {"shard": shard.shard, "parts": parts}}, reason)


def encode(proposals: Iterable[Proposal]) -> str:
    """The form in which proposals travel."""
    return json.dumps([asdict(proposal) for proposal in proposals])
