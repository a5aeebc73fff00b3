"""One request's blocks in the layer: in its session if it names one, and otherwise by their keys alone."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import takewhile
from typing import NamedTuple, TypeVar

import tensorkeel as tk
from tensorkeel._types import Buffer
from tensorkeel.engines import tenants
from tensorkeel.engines.joined import Joined
from tensorkeel.engines.layer import Layer, Request, Trace

T = TypeVar("T")


class Batch(NamedTuple):
    """Blocks that continue a prefix, local and pinned. Only rot can take them away again."""

    blocks: Joined
    is_last: bool
    """False if more may be on their way."""


class Context:
    """Finds the prefix that exists, then saves what follows it, in order. For one thread at a time.

    Each key must cover all tokens up to the end of its block, so that equal keys mean an equal prefix.
    It goes on by those keys where the session ends, and while the session's shard has no quorum.
    A name that no session can have counts as none, since an engine's clients choose it.
    Unless it ``writes``, it saves nothing and leaves the session where it is, and to whoever has it open.
    Unless it ``fetches``, it finds only what this host has.
    Several ranks name their ``request``, and make the same calls except for `expected` and `has_checkpoint`.
    """

    def __init__(
        self,
        layer: Layer,
        namespace: str,
        block_bytes: int,
        session: str | None,
        *,
        writes: bool = True,
        fetches: bool = True,
        request: object = None,
        trace: Trace | None = None,
    ) -> None:
        self.stored = 0
        """How many blocks from the start need not be saved."""
        self.was_shed = False
        """Whether the last stream has left out blocks that may exist."""
        self._fetches = fetches
        self._layer, self._namespace, self._block_bytes = layer, namespace, block_bytes
        self._name, self._writes = session, writes and not layer.is_replica
        # The first rank's turn then finds the blocks, and the stream by keys follows that.
        self._follows_turn = writes and layer.is_replica
        if request is None and layer.shares_lookups:
            raise ValueError("several ranks must name their request")
        self._request = Request(request, trace)
        # The way to a state may lead through another version of the prefix, which is not used.
        self._checkpoints = Request(f"{request} checkpoints", trace)
        self._turn: tk.Turn | None = None
        self._keys = tk.Keys()
        self._saved_keys: list[bytes] = []
        """They follow the others."""

    @property
    def session(self) -> tuple[str, str] | None:
        """Its session's namespace and name, for whatever is put beside that."""
        return None if self._name is None else (self._namespace, self._name)

    def find(self, keys: Sequence[bytes]) -> list[tk.Block]:
        """The longest prefix of ``keys``, all at once."""
        return list(self.gather(keys))

    def gather(self, keys: Sequence[bytes]) -> Joined:
        """The same, for a caller that will look at few of its blocks."""
        found = Joined()
        for batch in self.stream(keys):
            found.extend(batch.blocks)
        return found

    def stream(self, keys: Sequence[bytes]) -> Iterator[Batch]:
        """The longest prefix of ``keys``, as it arrives. A fault ends it. Save only after its end."""
        self._keys, self.stored, self.was_shed = tk.Keys(keys), 0, False
        self._saved_keys = []
        if self._name is not None and self._writes:
            self._turn = self._look(self._open)
        elif self._name is not None and not self._follows_turn:
            listed = self._look(self._read)
            yield Batch(self._take(listed, listed.count_with(self._keys)) if listed else Joined(), False)
        batches = iter(self._look(self._begin) or ())
        while (blocks := self._layer.attempt(self._namespace, lambda _: next(batches, None))) is not None:
            if blocks.shed:
                self.was_shed = True
                if self._fetches:
                    self._layer.note_shed()
            batch = Batch(self._take(blocks, len(blocks)), is_last=not blocks.arriving)
            yield batch
            if batch.is_last or len(batch.blocks) < len(blocks):
                return

    def expected(self) -> int:
        """How many blocks the stream under way will have given, unless something fails."""
        keys, given, timeout = self._keys, self.stored, self._layer.timeout

        def count(cache: tk.Cache) -> int:
            if self._turn is not None:
                return self._turn.prefix_len(keys, timeout=timeout)
            start = 0 if self._name is None or self._follows_turn else given
            return start + cache.prefix_len(keys[start:], timeout=timeout)

        return self._layer.attempt(self._namespace, count) or 0

    def adopt(self) -> None:
        """Gives the session what the stream has found by keys. Otherwise the first save does.

        Ranks leave it to that, since they may have found different prefixes.
        """
        if (turn := self._turn) is not None and not self._layer.has_other_ranks:
            self._layer.attempt(self._namespace, lambda _: turn.adopt(timeout=self._layer.timeout))

    def lose(self, position: int) -> None:
        """The block at ``position`` has failed its check, so it and all later ones must be saved again."""
        self.stored = min(self.stored, position)

    def accepts(self, position: int) -> bool:
        """Whether saving from this block on is worth a try. Blocks after a gap could never be found.

        Keys that were shed may have their versions, so putting them would add load and store nothing.
        """
        usable = self._layer.arena is not None and (self._name is None or self._turn is not None)
        is_shed = self.was_shed and self._turn is None
        return self._writes and usable and not is_shed and position <= self.stored

    def save(self, position: int, keys: Sequence[bytes], buffers: Sequence[Buffer]) -> bool:
        """Stores the blocks from ``position`` on. Whatever followed there in the session is dropped."""
        turn, timeout, saved = self._turn, self._layer.timeout, max(0, position - len(self._keys))

        def store(cache: tk.Cache) -> list[bytes]:
            if turn is None:
                after = (
                    self._saved_keys[saved - 1] if saved else self._keys[position - 1] if position else None
                )
                return self._request.traced(cache).put(keys, buffers, after=after, timeout=timeout)
            return turn.append(keys, buffers, at=position, timeout=timeout)

        if not self.accepts(position):
            return False
        versions = self._layer.write(self._namespace, store, to_session=turn is not None)
        if versions is None or len(versions) < len(keys):
            return False
        self._keys, self._saved_keys[saved:] = self._keys[:position], keys
        self.stored = position + len(keys)
        return True

    def save_checkpoint(
        self, position: int, keys: Sequence[bytes], buffers: Sequence[Buffer], *, is_latest: bool
    ) -> bool:
        """Stores the whole of a hybrid's checkpoint after so many blocks.

        The latest becomes its session's state, which the next save replaces. Any other is put by its keys.
        Where that wears no drives the latest is put too, so that a rewind finds the nearest.
        """
        turn, timeout, is_state = self._turn, self._layer.timeout, False
        if is_latest and turn is not None and self.accepts(position):
            append = partial(turn.append, keys, buffers, at=position, state=len(keys), timeout=timeout)
            is_state = bool(self._layer.write(self._namespace, lambda _: append(), to_session=True))
            self.stored = position
        if is_state and self._layer.has_drives:
            return True
        put = partial(tk.Cache.put, keys=keys, buffers=buffers, freed_with=self.session, timeout=timeout)
        return self._layer.write(self._namespace, put) is not None or is_state

    def checkpoint(self, position: int, keys: list[bytes], *, may_be_state: bool) -> list[tk.Block] | None:
        """All of the checkpoint with these keys, which follows so many blocks of the last stream."""
        for wanted in self._ways_to(position, keys, may_be_state):
            # A rank that has only counted an absent one must not be waited for.
            if self._layer.shares_lookups and not self._has_all(wanted):
                continue
            found = self._look(partial(self._gather, wanted), self._checkpoints)
            if found and len(found) == len(wanted):
                return found[-len(keys) :]
        return None

    def has_checkpoint(self, position: int, keys: list[bytes], *, may_be_state: bool) -> bool:
        """Whether `checkpoint` would give it now. It moves no payload."""
        return any(map(self._has_all, self._ways_to(position, keys, may_be_state)))

    def _has_all(self, keys: Sequence[bytes]) -> bool:
        count = partial(tk.Cache.prefix_len, keys=keys, timeout=self._layer.timeout)
        return self._layer.attempt(self._namespace, count) == len(keys)

    def _look(self, call: Callable[[tk.Cache], T], request: Request | None = None) -> T | None:
        return self._layer.attempt(self._namespace, lambda it: call((request or self._request).within(it)))

    def _ways_to(self, position: int, keys: list[bytes], may_be_state: bool) -> Iterator[Sequence[bytes]]:
        """A session's state is found only at its position. What was put is found by its own keys."""
        yield keys
        if may_be_state:
            yield (self._keys + self._saved_keys)[:position] + keys

    def _begin(self, cache: tk.Cache) -> Iterable[tk.Blocks]:
        keys, timeout = self._keys[self.stored :], self._layer.timeout
        return (self._turn or self._limited(cache)).stream(keys, timeout=timeout).batches() if keys else ()

    def _gather(self, keys: Sequence[bytes], cache: tk.Cache) -> Joined:
        """By a stream, which waits its turn on the link."""
        batches = cache.stream(keys, timeout=self._layer.timeout).batches()
        usable = takewhile(lambda it: not tenants.may_be_erased(self._namespace, it), batches)
        return Joined((blocks, range(len(blocks))) for blocks in usable)

    def _limited(self, cache: tk.Cache) -> tk.Cache:
        return cache if self._fetches else cache.with_fetch_limit(tk.FetchLimit(max=0))

    def _open(self, cache: tk.Cache) -> tk.Turn | None:
        try:
            return self._limited(cache).turn(str(self._name), branches=True, timeout=self._layer.timeout)
        except ValueError:
            self._name = None
            return None

    def _read(self, cache: tk.Cache) -> tk.Blocks | None:
        try:
            return self._limited(cache).read(str(self._name), timeout=self._layer.timeout)
        except tk.Miss:
            return None
        except ValueError:
            self._name = None
            return None

    def _take(self, blocks: tk.Blocks, most: int) -> Joined:
        """The first of ``blocks``, as far as they have the engine's size."""
        if tenants.may_be_erased(self._namespace, blocks):
            return Joined()
        count = min(most, blocks.count_of_size(self._block_bytes))
        self.stored += count
        return Joined([(blocks, range(count))])
