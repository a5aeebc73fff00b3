"""A namespace, and what can be done in it by name."""

from collections.abc import Iterable
from typing import Any

from tensorkeel._handles import CacheHandle
from tensorkeel._types import Buffer
from tensorkeel.blocks import Blocks
from tensorkeel.session import Session
from tensorkeel.stream import Stream
from tensorkeel.turn import Turn
from tensorkeel.watch import Watch


class Cache(CacheHandle):
    """The caches of one namespace."""

    def turn(
        self,
        name: str,
        *,
        # This keeps sub-agents under one name from erasing each other's blocks. Off because an append then
        # removes nothing. Use it where others choose the name, as the adapters do (journal/branches.md).
        branches: bool = False,
        timeout: float | None = None,
    ) -> Turn:
        """Begins a turn of the session, which it opens.

        If the session's shard has no quorum, or has been silent for a second, the turn goes on by its keys
        instead of failing. `Turn.fell_back` says so. No other call does that.

        With ``branches``, several conversations may share the name. An append then removes none of their
        blocks and never raises `Moved`. Those that the session does not list are found by their keys, and
        freed with it. `Turn.has_branched` says whether this turn's are among them.
        """
        return Turn(self._native.turn(name, branches, timeout).wait())

    def open(self, name: str, *, timeout: float | None = None) -> Session:
        """Creates the session, or brings it to this host. Earlier handles, on any host, are superseded."""
        return Session(self._native.open(name, timeout).wait())

    def read(self, name: str, *, verify: bool | None = None, timeout: float | None = None) -> Blocks:
        """As `Session.resolve`, from any host and without moving the session. `Miss` if there is none."""
        return Blocks(self._native.read(name, verify, timeout).wait())

    def fork(
        self,
        parent: str,
        child: str,
        blocks: int | None = None,
        *,
        versions: Iterable[bytes] | None = None,
        timeout: float | None = None,
    ) -> Session:
        """Creates ``child`` on this host, sharing the first ``blocks`` of ``parent``, or all of them.

        Naming their ``versions`` instead lets a local copy serve without asking the parent's owner.
        """
        return Session(self._native.fork(parent, child, blocks, versions, timeout).wait())

    def free(self, name: str, *, timeout: float | None = None) -> None:
        """Frees the session, if it exists. Views of it stay valid."""
        self._native.free(name, timeout).wait()

    def home(self, name: str, *, timeout: float | None = None) -> str:
        """The name of the node where the session lives.

        `Miss` if there is no such session, or if its home has been forgotten and nobody has opened it since.
        """
        return self._native.home(name, timeout).wait()

    def costs(self, name: str, *, timeout: float | None = None) -> dict[str, Any]:
        """What the session's next turn would have to fetch on each node, or `Miss`.

        It has the session's ``home``, ``blocks`` and ``bytes``. Its ``nodes`` give ``absent_bytes`` and
        ``remote_bytes`` for each node that has a part. Any other would fetch all ``bytes`` over its link.
        """
        return self._native.costs(name, timeout).wait()

    def prepare(self, name: str, on: str, *, timeout: float | None = None) -> None:
        """Has node ``on`` fetch the session as urgently as a turn would, since one is about to come."""
        self._native.prepare(name, on, timeout).wait()

    def move(self, name: str, to: str, *, timeout: float | None = None) -> None:
        """Makes node ``to`` the session's home, and returns once it holds all of the session."""
        self._native.move_to(name, to, timeout).wait()

    def prefetch(self, name: str, to: str, *, timeout: float | None = None) -> None:
        """Has node ``to`` make a spare copy ahead of the session's next turn."""
        self._native.prefetch(name, to, timeout).wait()

    def put(
        self,
        keys: Iterable[bytes],
        buffers: Iterable[Buffer],
        *,
        # This keeps a conversation's blocks in one chain. Off because only the caller knows that key; give it
        # whenever you do. The node otherwise guesses it, and `workday` by keys had about the same tail either
        # way (journal/one-store.md).
        after: bytes | None = None,
        # This lets a free remove what was put for its session. Off because each hit then takes a commit,
        # and no other put shares it (journal/plain-puts.md). Use it for blocks that must not outlive the
        # session. The gain was not measured.
        freed_with: tuple[str, str] | None = None,
        # This lets other hosts find any block by its key alone. Off because a hint then takes about 50 bytes
        # for each block. Use it if queries may begin in the middle of a put (journal/sparse-index.md).
        each_key: bool = False,
        timeout: float | None = None,
    ) -> list[bytes]:
        """Stores each block unless its key has one, and returns the version that each key then has.

        Among puts that begin at the same key, the first version wins, unless there are faults. The blocks may
        be evicted at any time, the last first. After `Unconfirmed`, any of them may have been stored.

        ``after`` is the key that the first of them follows in its prefix, which lets the node keep a
        conversation's blocks together. A wrong, unknown or evicted key costs only time or a miss.

        ``freed_with`` is the namespace and the name of a session that has been opened. Its `free` removes
        what this stores. Each key then gets this version, beside any that other puts have given it, and
        ``after`` is ignored. The session is that of this cache's tenant.

        Of a put that continues a prefix, only some keys are indexed. With ``each_key`` all are, so that
        other hosts also find a few keys from its middle.
        """
        return self._native.put(keys, buffers, after, freed_with, each_key, timeout).wait()

    def resolve(
        self,
        keys: Iterable[bytes],
        versions: Iterable[bytes] | None = None,
        *,
        verify: bool | None = None,
        timeout: float | None = None,
    ) -> Blocks:
        """The longest prefix of ``keys`` that can be had from any host, pinned in local memory.

        A key from the middle of a put is found alone too, on other hosts within a second. A session's blocks
        are found at the positions that they have in the session. With ``versions``, any other version ends
        the prefix.
        """
        return Blocks(self._native.resolve(keys, versions, verify, timeout).wait())

    def stream(
        self, keys: Iterable[bytes], versions: Iterable[bytes] | None = None, *, timeout: float | None = None
    ) -> Stream:
        """The blocks of `resolve`, each as soon as it is local."""
        return Stream(self._native.stream(keys, versions, timeout))

    def prefix_len(self, keys: Iterable[bytes], *, timeout: float | None = None) -> int:
        """How many blocks `resolve` would give now. It moves no payload and pins nothing."""
        return self._native.prefix_len(keys, timeout).wait()

    def watch(self) -> Watch:
        """Follows which keys this machine's node holds."""
        return Watch(self._native.watch())

    def sessions(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """As `Client.sessions`, for this namespace."""
        return self._native.sessions(timeout).wait()

    def pin(self, name: str, *, timeout: float | None = None) -> None:
        """Keeps the session from being evicted, here or at any later home. It has no lifetime then."""
        self._native.retain(name, True, None, timeout).wait()

    def unpin(self, name: str, *, timeout: float | None = None) -> None:
        """Makes the session evictable, with no lifetime, as it was at first."""
        self._native.retain(name, False, None, timeout).wait()

    def expire(self, name: str, after: float, *, timeout: float | None = None) -> None:
        """Frees the session once it has been idle for ``after`` seconds. It is not pinned then."""
        self._native.retain(name, False, after, timeout).wait()

    # A quota keeps one namespace from evicting the others. There is none at first, so that each can use all
    # memory. Set one where namespaces share nodes. The gain was not measured; journal/policies.md says only
    # where quotas are kept.
    def set_quota(self, bytes_per_node: int | None, *, timeout: float | None = None) -> None:
        """Limits what the namespace holds on each node. At its quota it evicts its own blocks."""
        self._native.set_quota(bytes_per_node, timeout).wait()

    def describe(self, model: str, settings: dict[str, str], *, timeout: float | None = None) -> None:
        """Tells the node the model's name, and the ``settings`` from which the namespace is derived.

        The page and ``tensorkeel explain`` show them. Repeat it several times a minute while you use it.
        """
        self._native.describe(model, settings, timeout).wait()

    def leave(self, *, timeout: float | None = None) -> None:
        """Says that this engine has moved on to other weights.

        Unless somebody else here goes on using the namespace, this node then evicts its blocks first.
        Without a tenant, that goes for all tenants' blocks too.
        """
        self._native.leave(timeout).wait()

    def drop(self, *, timeout: float | None = None) -> int:
        """Frees every session, pinned or not, and drops every put block. Returns the number of sessions.

        Without a tenant, it does so for every tenant of the namespace too.
        """
        return self._native.drop(timeout).wait()
