"""One turn of a conversation."""

from collections.abc import Iterable

from tensorkeel._handles import TurnHandle
from tensorkeel._types import Buffer
from tensorkeel.blocks import Blocks
from tensorkeel.stream import Stream


class Turn(TurnHandle):
    """A turn that `Cache.turn` has begun. Resolve its context, and then append its new blocks."""

    def resolve(
        self,
        keys: Iterable[bytes],
        *,
        # This answers early, and is off because the caller must ask again for the rest. Use it for long
        # fetches. Its gain was not measured: see `Session.resolve` and journal/streaming.md.
        at_least: int | None = None,
        verify: bool | None = None,
        timeout: float | None = None,
    ) -> Blocks:
        """The longest prefix of ``keys`` that can be had, pinned in local memory.

        It comes from the session, as far as that has these keys, and then from whatever else has them.
        Blocks that the session lists and has lost are taken from elsewhere only in the same versions.
        With ``at_least`` it may return once that many are local. For the rest, repeat the call.
        """
        return Blocks(self._native.resolve(keys, at_least, verify, timeout).wait())

    def stream(self, keys: Iterable[bytes], *, timeout: float | None = None) -> Stream:
        """The blocks of `resolve`, each as soon as it is local."""
        return Stream(self._native.stream(keys, timeout))

    def prefix_len(self, keys: Iterable[bytes], *, timeout: float | None = None) -> int:
        """How many blocks `stream` can be expected to give in all. It moves no payload and pins nothing.

        Each key must stand for its whole prefix. If the turn has fallen back, ask after the first batch.
        """
        return self._native.prefix_len(keys, timeout).wait()

    def adopt(self, *, timeout: float | None = None) -> None:
        """Appends the blocks that were found by their keys, if any, without waiting for new ones."""
        self._native.adopt(timeout).wait()

    def append(
        self,
        keys: Iterable[bytes],
        buffers: Iterable[Buffer],
        *,
        at: int,
        state: int = 0,
        timeout: float | None = None,
    ) -> list[bytes]:
        """Stores blocks from position ``at`` on, and returns the version that each key then has.

        They replace whatever the session has from there. Earlier blocks that `resolve` found by their keys
        join the session in the same commit. If `fell_back` is true afterwards, the blocks were put instead.
        If no shard takes that put, it returns no versions, and `unsaved` counts the blocks.
        ``state`` is as for `Session.append`.
        """
        return self._native.append(keys, buffers, at, state, timeout).wait()
