"""`tensorkeel.Stream` for asyncio."""

from collections.abc import AsyncIterator

from tensorkeel import _native
from tensorkeel._native import Block
from tensorkeel.aio._loop import complete
from tensorkeel.blocks import Blocks
from tensorkeel.stream import Waits


class Stream:
    """See `tensorkeel.Stream`."""

    __slots__ = ("_native", "_waits")

    def __init__(self, native: _native.Stream) -> None:
        self._native, self._waits = native, Waits()

    async def batches(self) -> AsyncIterator[Blocks]:
        """See `tensorkeel.Stream.batches`."""
        while True:
            with self._waits:
                pin = await complete(self._native.next())
            if not pin:
                return
            yield Blocks(pin)

    async def __aiter__(self) -> AsyncIterator[Block]:
        async for batch in self.batches():
            for block in batch:
                yield block
