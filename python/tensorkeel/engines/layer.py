"""The node as an engine must treat it: something that may be absent, slow or gone at any moment."""

import logging
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any, NamedTuple, Self, TypeVar

import tensorkeel as tk
from tensorkeel._types import StrPath
from tensorkeel.engines import descriptions, tenants

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 5.0
_WATCH_INTERVAL_S = 0.25
_WARNING_INTERVAL_S = 10.0
_DESCRIBING_INTERVAL_S = 15.0
# For so many timeouts no write is tried, after one has failed slowly.
PAUSE_TIMEOUTS = 2
# A ValueError is what the node calls invalid: a name or a block that is too long, or another release of ours.
_FAILURES = (tk.Error, ValueError)

logger = logging.getLogger("tensorkeel")


class Trace(NamedTuple):
    """How operators know a request. See `tensorkeel.Cache.traced`."""

    request_id: str
    traceparent: str | None = None


class Request:
    """Something for which all ranks make the same lookups, under a ``name`` that the engine uses only once.

    They get one version of each block in it. When the first rank drops it, the others wait for it no longer.
    """

    def __init__(self, name: object, trace: Trace | None = None) -> None:
        self._name, self._trace = name, trace
        self._caches: dict[str, tk.Cache] = {}

    def within(self, cache: tk.Cache) -> tk.Cache:
        """The form of ``cache`` for this request."""
        if (namespace := cache.namespace) not in self._caches:
            self._caches[namespace] = self.traced(cache).for_request(f"{namespace} {self._name}")
        return self._caches[namespace]

    def traced(self, cache: tk.Cache) -> tk.Cache:
        """The form for its calls that are no lookups."""
        return cache.traced(*self._trace) if self._trace else cache


class Layer:
    """A connection that turns failures into misses.

    A thread watches the node. Calls are not even tried while it does not answer, so a frozen node delays only
    the requests of the first ``timeout`` seconds or so. The node need not be up when the engine starts.
    """

    def __init__(
        self,
        socket: StrPath | None = None,
        timeout: float = DEFAULT_TIMEOUT_S,
        fetch_limit: tk.FetchLimit | None = None,
        *,
        lightly: bool = False,
        rank: int = 0,
        ranks: int = 1,
        engine: str = "",
        replica: bool = False,
    ) -> None:
        self.timeout = timeout
        """What to pass to each call, and so the longest that the layer may hold up a request."""
        self.arena: tk.Arena | None = None
        """The node's memory, or `None` while the node is down."""
        self.has_drives = False
        """Whether the node keeps a cache on disk."""
        self.shed_calls = 0
        """How many calls the node has refused, or answered only in part, to save time."""
        self.has_other_ranks = ranks > 1
        """Whether each write waits for the same write of other workers."""
        self.shares_lookups = bool(engine)
        """Whether other workers make the same lookups. Only then is their ``engine`` named."""
        self.is_replica = replica
        """Whether an earlier worker has the same KV heads, and so the same rank. That one looks."""
        # An adapter's namespace names the number of ranks, and routers must see keys as they are.
        self._part: dict[str, Any] = {"rank": rank, "ranks": ranks, "engine": engine, "any_ranks": True}
        self._part["replica"] = replica
        self._socket, self._fetch_limit, self._lightly = socket, fetch_limit, lightly
        self._client: tk.Client | None = None
        self._closed = threading.Event()
        self._quiet_until = 0.0
        self._last_used = ""
        # A session's write has a way round a shard that is down, and a put has none.
        self._breakers = {to_session: _Breaker(timeout) for to_session in (False, True)}
        self._check()
        self._watcher = threading.Thread(target=self._watch, name="tensorkeel-watch", daemon=True)
        self._watcher.start()

    @classmethod
    def from_options(cls, options: Mapping[str, Any], **arguments: Any) -> Self:
        """Takes ``socket``, ``timeout`` and ``fetch_limit`` from an engine's extra configuration."""
        # A limit bounds waits in overload: the longest call of `workday --load 2` took 4.5 s instead of 13.3.
        # Off because 11 to 15% were then missed instead of 2% (journal/second-round-benchmarks.md). Set it
        # only if requests have sessions and their waits must be bounded. It was not measured with an engine.
        limit = options.get("fetch_limit")
        if limit is not None:
            fields = limit if isinstance(limit, Mapping) else {"max": limit}
            limit = tk.FetchLimit(**{name: float(seconds) for name, seconds in fields.items()})
        return cls(
            options.get("socket"), float(options.get("timeout", DEFAULT_TIMEOUT_S)), limit, **arguments
        )

    def attempt(self, namespace: str, call: Callable[[tk.Cache], T]) -> T | None:
        """The result of ``call``, or `None` if the layer is down or fails it.

        Blocks come pinned and unread. Pass those that the engine is to load through `tensorkeel.checked`.
        """
        if self._client is None or self.arena is None or self._closed.is_set():
            return None
        self._last_used = namespace
        try:
            cache = self._client.cache(namespace, **self._part)
            return call(cache.with_fetch_limit(self._fetch_limit).by_progress().checked_on_load())
        except tk.Moved:
            return None  # The conversation has gone on elsewhere, which is no fault.
        except tk.Shed:
            self.note_shed()
            return None
        except _FAILURES as error:
            self._warn(error)
            return None

    def write(self, namespace: str, call: Callable[[tk.Cache], T], *, to_session: bool = False) -> T | None:
        """As `attempt`, but not even tried while such writes run into their timeout.

        They do so on a node that answers but is cut off, and an engine holds its own memory for each.
        Ranks must all try a write or all leave it, so their scheduler decides that for them.
        """
        if self.has_other_ranks:
            return self.attempt(namespace, call)
        return self._breakers[to_session].call(lambda: self.attempt(namespace, call))

    def leave(self, namespace: str) -> None:
        """The engine has moved on to other weights. It does not wait for the node."""
        threading.Thread(target=self.attempt, args=(namespace, tk.Cache.leave), daemon=True).start()

    def note_shed(self) -> None:
        """The engine goes on without a call, or without a part of its answer."""
        self.shed_calls += 1
        self._warn(tk.Shed(f"{self.shed_calls} calls have been shed so far"))

    def close(self) -> None:
        """From now on every attempt is a miss."""
        self._closed.set()

    def _watch(self) -> None:
        described: dict[str, float] = {}
        while not self._closed.wait(_WATCH_INTERVAL_S):
            self._check()
            now, namespace = time.monotonic(), tenants.without_tenant(self._last_used)
            described = {name: at for name, at in described.items() if now < at + _DESCRIBING_INTERVAL_S}
            if self._client is not None and self.arena is not None and namespace not in described:
                described[namespace] = now
                if description := descriptions.of(namespace):
                    with suppress(*_FAILURES):
                        self._client.cache(namespace).describe(*description, timeout=self.timeout)

    def _check(self) -> None:
        try:
            self._client = self._client or tk.connect(self._socket, lightly=self._lightly)
            self.has_drives = self._client.status(timeout=self.timeout)["disk"]["capacity_bytes"] > 0
            arena = self._client.arena(timeout=self.timeout)
        except _FAILURES as error:
            self.arena = None
            self._warn(error)
        else:
            self.arena = arena

    def _warn(self, error: Exception) -> None:
        if (now := time.monotonic()) >= self._quiet_until:
            self._quiet_until = now + _WARNING_INTERVAL_S
            logger.warning("tensorkeel: serving without the shared cache: %s", error)


class _Breaker:
    """A circuit breaker. A slow failure opens it. After a pause it lets one call through, as a trial."""

    def __init__(self, timeout: float) -> None:
        self._timeout = timeout
        self._open_until: float | None = None
        self._trial = threading.Lock()

    def call(self, attempt: Callable[[], T | None]) -> T | None:
        start, open_until = time.monotonic(), self._open_until
        is_trial = open_until is not None
        if open_until is not None and (start < open_until or not self._trial.acquire(blocking=False)):
            return None
        try:
            result = attempt()
            if result is None and (now := time.monotonic()) - start > self._timeout / 2:
                self._open_until = now + PAUSE_TIMEOUTS * self._timeout
            elif is_trial:
                self._open_until = None
            return result
        finally:
            if is_trial:
                self._trial.release()
