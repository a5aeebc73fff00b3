"""What the scheduler and the workers tell each other with each step.

A *ticket* names one stay of a request on the engine. A request that is preempted comes back with a new one.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Literal, NamedTuple, Self

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)

from tensorkeel.engines.layer import Trace

SaveKind = Literal["blocks", "checkpoint", "latest checkpoint"]


class Find(NamedTuple):
    """Bring the longest prefix of ``keys`` to this host, and hold it until the ticket's `Load`."""

    ticket: int
    session: str | None
    keys: Sequence[bytes]
    usable: int
    """How many blocks the request could load at most."""
    handed_over: bool
    """Whether another engine is computing or saving those, so that they are worth waiting for."""
    is_retry: bool
    """After a failed load. It is answered once all blocks are here, and each rank checks them all."""
    has_media: bool = False
    """Whether the prompt has a picture or a sound."""
    lora: tuple[str, str] | None = None
    """The name and the path of its adapter."""
    tenant: str | None = None
    prefilled: int | None = None
    """After how many blocks a prefiller stores the prompt's checkpoint."""
    may_fetch: bool = True
    """Otherwise it takes only what this host has."""
    trace: Trace | None = None


class Load(NamedTuple):
    """Copy what was found, from block ``first`` on, to ``pages``, and let go of it. There may be no pages."""

    ticket: int
    request_id: str
    first: int
    pages: list[int]
    checkpoint: dict[int, list[int]]
    """By group, where the last pages of the checkpoint go."""
    is_retry: bool = False


class Save(NamedTuple):
    """Once this step has run, store ``pages`` as the blocks from ``first`` on."""

    ticket: int
    number: int
    first: int
    keys: list[bytes]
    pages: list[int]
    kind: SaveKind = "blocks"
    """A checkpoint follows ``first`` blocks, and has the pages of one group after the other."""
    round: int = 0
    """See `rounds`."""


@dataclass
class Orders(KVConnectorMetadata):
    """From the scheduler to every worker."""

    finds: list[Find] = field(default_factory=list)
    loads: list[Load] = field(default_factory=list)
    saves: list[Save] = field(default_factory=list)
    ended: list[int] = field(default_factory=list)
    """Tickets of which nothing more will be heard."""
    adapters: set[tuple[int, tuple[str, str]]] = field(default_factory=set)
    """The number, name and path of those that this step's requests ask for."""
    finds_sent_ahead: int = 0
    """How many have gone by `lines` so far."""


class Found(NamedTuple):
    """One worker's answer to a `Find`."""

    ticket: int
    held: int
    stored: int
    can_save: bool
    must_fetch: bool = False
    """Whether there is more, which the find was not to fetch."""
    has_node: bool = True
    """Whether the worker's node answers."""


class Checked(NamedTuple):
    """A digest of what a worker has loaded. The load fails unless its ``peers`` have the same.

    For those that divide the checking it covers the places that they read, and for replicas the versions.
    """

    request_id: str
    peers: str
    digest: int


class Saved(NamedTuple):
    """One worker's answer to a `Save`. It no longer reads those pages."""

    number: int
    confirmed: bool
    ends_round: bool = False


@dataclass
class Greeting:
    """From each worker to the scheduler, once, at the start."""

    namespace: str | None
    """`None` if it cannot tell which weights it has."""
    line: str | None = field(default=None, compare=False)
    """The address of its `lines.Line`."""
    block_bytes: int = field(default=1, compare=False)
    """With the parts of the ranks that share its records."""


@dataclass
class Reports(KVConnectorWorkerMetadata):
    """From the workers to the scheduler. The answers to one order may come in different steps."""

    found: list[Found] = field(default_factory=list)
    saved: list[Saved] = field(default_factory=list)
    checked: list[Checked] = field(default_factory=list)

    def aggregate(self, other: Self) -> "Reports":
        return Reports(self.found + other.found, self.saved + other.saved, self.checked + other.checked)
