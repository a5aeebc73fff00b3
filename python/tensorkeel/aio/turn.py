"""`tensorkeel.Turn` for asyncio."""

from collections.abc import Iterable

from tensorkeel._handles import TurnHandle
from tensorkeel._types import Buffer
from tensorkeel.aio._loop import complete
from tensorkeel.aio.stream import Stream
from tensorkeel.blocks import Blocks


class Turn(TurnHandle):
    """See `tensorkeel.Turn`."""

    async def resolve(
        self,
        keys: Iterable[bytes],
        *,
        at_least: int | None = None,
        verify: bool | None = None,
        timeout: float | None = None,
    ) -> Blocks:
        """See `tensorkeel.Turn.resolve`."""
        return Blocks(await complete(self._native.resolve(keys, at_least, verify, timeout)))

    def stream(self, keys: Iterable[bytes], *, timeout: float | None = None) -> Stream:
        """See `tensorkeel.Turn.stream`."""
        return Stream(self._native.stream(keys, timeout))

    async def prefix_len(self, keys: Iterable[bytes], *, timeout: float | None = None) -> int:
        """See `tensorkeel.Turn.prefix_len`."""
        return await complete(self._native.prefix_len(keys, timeout))

    async def adopt(self, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Turn.adopt`."""
        await complete(self._native.adopt(timeout))

    async def append(
        self,
        keys: Iterable[bytes],
        buffers: Iterable[Buffer],
        *,
        at: int,
        state: int = 0,
        timeout: float | None = None,
    ) -> list[bytes]:
        """See `tensorkeel.Turn.append`."""
        return await complete(self._native.append(keys, buffers, at, state, timeout))
