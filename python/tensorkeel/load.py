"""What a policy sees. `tensorkeel.policy` has these names too."""

from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class SessionLoad:
    """One of a node's busiest sessions."""

    namespace: str
    name: str
    turns_per_s: float
    bytes: int


@dataclass(frozen=True)
class ShardLoad:
    """The slots from ``shard`` to ``last``. ``hottest_share`` of its requests concern one name.

    ``entries`` counts its ``records`` and their chunks.
    """

    shard: int
    last: int
    requests_per_s: float | None
    hottest_share: float
    records: int = 0
    entries: int = 0


@dataclass(frozen=True)
class NodeLoad:
    """One node. A pull is an open that took a session away from another node.

    Only a node that ``has_seat`` should own shards. All do, unless there are more than ``--max-owners``.
    """

    name: str
    turns_per_s: float
    pulls_per_s: float
    lookups_per_s: float
    available_bytes: int
    shards: list[ShardLoad]
    sessions: list[SessionLoad]
    has_seat: bool = True


@dataclass(frozen=True)
class Load:
    """The nodes that report and are not draining, and how many recent moves their router undid."""

    nodes: list[NodeLoad]
    recent_moves: float
    undone_moves: float

    @classmethod
    def parse(cls, load: dict[str, Any]) -> "Load":
        """Reads what ``tensorkeel policy load --json`` prints under ``load``."""

        def node(fields: dict[str, Any]) -> NodeLoad:
            shards = [ShardLoad(**shard) for shard in fields["shards"]]
            sessions = [
                SessionLoad(**each["session"], turns_per_s=each["turns_per_s"], bytes=each["bytes"])
                for each in fields["sessions"]
            ]
            return NodeLoad(**{**fields, "shards": shards, "sessions": sessions})

        return cls(**{**load, "nodes": [node(fields) for fields in load["nodes"]]})
