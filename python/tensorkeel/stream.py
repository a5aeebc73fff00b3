"""Blocks as they arrive."""

from collections.abc import Iterator

from tensorkeel import _native
from tensorkeel._native import Block
from tensorkeel.blocks import Blocks


class Stream:
    """The blocks of a resolve, in order, each once and as soon as it is local. Iterate over it once.

    Its ``timeout`` bounds the whole fetch, which begins with the iteration. After an error, the blocks
    that came before it are still a prefix.
    """

    __slots__ = ("_native",)

    def __init__(self, native: _native.Stream) -> None:
        self._native = native

    def batches(self) -> Iterator[Blocks]:
        """All that has become local since the batch before, to be copied in one go.

        A batch can be empty. The last has no `Blocks.arriving`, and counts the `Blocks.missed`.
        """
        while pin := self._native.next().wait():
            yield Blocks(pin)

    def __iter__(self) -> Iterator[Block]:
        for batch in self.batches():
            yield from batch
