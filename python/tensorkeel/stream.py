"""Blocks as they arrive."""

from collections.abc import Iterator

from tensorkeel import _native
from tensorkeel._native import Block
from tensorkeel.blocks import Blocks
from tensorkeel.errors import Error, Unavailable


class Waits:
    """Guards the waits for batches. One that is cancelled or interrupted may have taken a batch."""

    __slots__ = ("_is_broken",)

    def __init__(self) -> None:
        self._is_broken = False

    def __enter__(self) -> None:
        if self._is_broken:
            raise Unavailable("a wait for this stream was cancelled, so it cannot go on: begin another")

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        self._is_broken |= kind is not None and not issubclass(kind, Error)


class Stream:
    """The blocks of a resolve, in order, each once and as soon as it is local. Iterate over it once.

    Its ``timeout`` bounds the whole fetch, which begins with the iteration. After an error, the blocks
    that came before it are still a prefix.
    """

    __slots__ = ("_native", "_waits")

    def __init__(self, native: _native.Stream) -> None:
        self._native, self._waits = native, Waits()

    def batches(self) -> Iterator[Blocks]:
        """All that has become local since the batch before, to be copied in one go.

        A batch can be empty. The last has no `Blocks.arriving`, and counts the `Blocks.missed`.
        """
        while True:
            with self._waits:
                pin = self._native.next().wait()
            if not pin:
                return
            yield Blocks(pin)

    def __iter__(self) -> Iterator[Block]:
        for batch in self.batches():
            yield from batch
