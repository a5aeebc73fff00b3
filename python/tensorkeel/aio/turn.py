"""`tensorkeel.Turn` for asyncio."""

from collections.abc import Iterable

from tensorkeel._handles import TurnHandle
from tensorkeel._types import Buffer
from tensorkeel.aio._loop import complete
from tensorkeel.blocks import Blocks


class Turn(TurnHandle):
    """See `tensorkeel.Turn`."""

    async def resolve(
        self,
        keys: Iterable[bytes],
        *,
        at_least: int | None = None,
        verify: bool = False,
        timeout: float | None = None,
    ) -> Blocks:
        """See `tensorkeel.Turn.resolve`."""
        return Blocks(await complete(self._native.resolve(keys, at_least, verify, timeout)))

    async def append(
        self, keys: Iterable[bytes], buffers: Iterable[Buffer], *, at: int, timeout: float | None = None
    ) -> list[bytes]:
        """See `tensorkeel.Turn.append`."""
        return await complete(self._native.append(keys, buffers, at, timeout))
