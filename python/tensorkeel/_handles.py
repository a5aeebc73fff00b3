"""What the blocking and the asyncio classes have in common: all that asks the node nothing."""

from typing import Self

from tensorkeel import _native
from tensorkeel.fetch_limit import FetchLimit


class ClientHandle:
    def __init__(self, native: _native.Client) -> None:
        self._native = native

    @property
    def node(self) -> str:
        """The name of the node."""
        return self._native.node

    def __repr__(self) -> str:
        return f"<Client of {self.node}>"


class CacheHandle:
    def __init__(self, native: _native.Cache) -> None:
        self._native = native

    @property
    def namespace(self) -> str:
        """The namespace."""
        return self._native.namespace

    def for_request(self, name: str | int) -> Self:
        """The same rank's cache for one request. Call it once, and keep it.

        All ranks give the same ``name``, which the engine uses only once, and make the same resolves, streams
        and reads. Rank 0 looks, and the others wait for it and take its blocks. So a request has one version
        of each key, and misses any other. Its sessions and turns inherit it. An only rank needs none,
        unless it has replicas.
        """
        return type(self)(self._native.for_request(str(name)))

    def traced(self, request_id: str, traceparent: str | None = None) -> Self:
        """The same cache for one request, which ``tensorkeel explain request`` can then explain.

        Its sessions and turns inherit that. If the W3C ``traceparent`` is valid and sampled, a node that
        exports spans puts the request's under it.
        """
        return type(self)(self._native.traced(request_id, traceparent))

    def by_progress(self) -> Self:
        """The same cache, whose streams are given up when they stall, and never for their length or a queue.

        Each time that its timeout has passed, a stream goes on if the node has received bytes of any blocks
        meanwhile. It then gives a batch, which may be empty. A fetch limit still ends it.
        """
        return type(self)(self._native.by_progress())

    # A limit bounds waits in overload: the longest call of `workday --load 2` took 4.5 s instead of 13.3. Off
    # because 11 to 15% were then missed instead of 2%, and the tail was no shorter
    # (journal/second-round-benchmarks.md). Set one for sessions whose waits must be bounded, and never for
    # requests by keys (journal/shedding.md).
    def with_fetch_limit(self, limit: FetchLimit | None) -> Self:
        """The same cache, whose resolves, streams and reads miss what cannot arrive within ``limit``.

        Its sessions inherit that. No copy is deleted, and forks, moves and prefetches are never cut short.
        """
        return type(self)(self._native.with_fetch_limit(limit))

    def checked_on_load(self) -> Self:
        """The same cache, whose calls pin blocks without reading them. Its sessions and turns inherit that.

        Pass those that you load through `checked`. Any other is checked each time that its bytes are taken.
        """
        return type(self)(self._native.checked_on_load())

    def __repr__(self) -> str:
        return f"<Cache {self.namespace!r}>"


class SessionHandle:
    def __init__(self, native: _native.Session) -> None:
        self._native = native

    @property
    def name(self) -> str:
        """The session's name."""
        return self._native.name

    def for_request(self, name: str | int) -> Self:
        """The same handle for another request. See `Cache.for_request`."""
        return type(self)(self._native.for_request(str(name)))

    def __len__(self) -> int:
        """How many blocks the session had at this handle's last confirmed call."""
        return len(self._native)

    def __bool__(self) -> bool:
        """True even without blocks, so that ``if session:`` asks whether there is one."""
        return True

    def __repr__(self) -> str:
        return f"<Session {self.name!r} of {len(self)} block{'' if len(self) == 1 else 's'}>"


class TurnHandle:
    def __init__(self, native: _native.Turn) -> None:
        self._native = native

    @property
    def name(self) -> str:
        """The session's name."""
        return self._native.name

    @property
    def fell_back(self) -> bool:
        """Whether the turn has gone on without its session's shard.

        From then on its blocks are stale, and new ones are put instead of appended.
        """
        return self._native.fell_back

    @property
    def has_branched(self) -> bool:
        """Whether its blocks are put for the session, since that lists another conversation."""
        return self._native.has_branched

    @property
    def unsaved(self) -> int:
        """How many blocks it has gone on without, because it had fallen back and could not put them either.

        Any of them may yet be stored, but the next turn should expect to miss them.
        """
        return self._native.unsaved

    def __repr__(self) -> str:
        return f"<Turn of {self.name!r}{', fallen back' if self.fell_back else ''}>"


class WatchHandle:
    def __init__(self, native: _native.Watch) -> None:
        self._native = native

    @property
    def is_down(self) -> bool:
        """Whether the last call of ``changes`` found the node down."""
        return self._native.is_down
