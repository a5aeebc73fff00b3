"""One request's blocks in the layer: in its session if it names one, and otherwise by their keys alone."""

from collections.abc import Sequence

import tensorkeel as tk
from tensorkeel._types import Buffer
from tensorkeel.engines.layer import Layer


class Context:
    """Finds the prefix that exists, then saves what follows it, in order. For one thread at a time.

    Each key must cover all tokens up to the end of its block, so that equal keys mean an equal prefix.
    Unless it ``writes``, it saves nothing and leaves the session where it is, and to whoever has it open.
    """

    def __init__(
        self, layer: Layer, namespace: str, block_bytes: int, session: str | None, *, writes: bool = True
    ) -> None:
        self.stored = 0
        """How many blocks from the start need not be saved."""
        self._layer, self._namespace, self._block_bytes = layer, namespace, block_bytes
        self._name, self._writes = session, writes
        self._session: tk.Session | None = None
        self._keys: list[bytes] = []

    def find(self, keys: Sequence[bytes]) -> list[tk.Block]:
        """The longest prefix of ``keys``, local and pinned. No fault can take it away again."""
        found: list[tk.Block] = []
        self._keys = list(keys)
        if self._name is not None:
            name = self._name
            found = self._layer.attempt(self._namespace, lambda cache: self._resume(cache, name, keys)) or []
            self.stored = len(found)
        if keys and not found:
            # A new session often begins as others did, with the same system prompt.
            found = self._layer.attempt(self._namespace, lambda cache: self._look_up(cache, keys)) or []
            self.stored = len(found) if self._name is None else 0
        return found

    def accepts(self, position: int) -> bool:
        """Whether saving from this block on is worth a try. Blocks after a gap could never be found."""
        usable = self._layer.arena is not None and (self._name is None or self._session is not None)
        return self._writes and usable and position <= self.stored

    def save(self, position: int, keys: Sequence[bytes], buffers: Sequence[Buffer]) -> bool:
        """Stores the blocks from ``position`` on. Whatever followed there in the session is dropped."""
        session, timeout = self._session, self._layer.timeout

        def store(cache: tk.Cache) -> list[bytes]:
            if session is None:
                after = self._keys[position - 1] if position else None
                return cache.put(keys, buffers, after=after, timeout=timeout)
            return session.append(keys, buffers, at=position, truncate=True, timeout=timeout)

        if not self.accepts(position) or self._layer.attempt(self._namespace, store) is None:
            return False
        self._keys[position:] = keys
        self.stored = len(self._keys)
        return True

    def _resume(self, cache: tk.Cache, name: str, keys: Sequence[bytes]) -> list[tk.Block]:
        if not self._writes:
            try:
                return self._matching(cache.read(name, timeout=self._layer.timeout), keys)
            except tk.Miss:
                return []
        self._session = cache.open(name, timeout=self._layer.timeout)
        if not keys or not len(self._session):
            return []
        return self._matching(self._session.resolve(limit=len(keys), timeout=self._layer.timeout), keys)

    def _look_up(self, cache: tk.Cache, keys: Sequence[bytes]) -> list[tk.Block]:
        return self._matching(cache.resolve(keys, timeout=self._layer.timeout), keys)

    def _matching(self, blocks: tk.Blocks, keys: Sequence[bytes]) -> list[tk.Block]:
        found = []
        with blocks:
            for block, key in zip(blocks, keys, strict=False):
                if block.key != key or len(block.data) != self._block_bytes:
                    break
                found.append(block)
        return found
