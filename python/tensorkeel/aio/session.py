"""`tensorkeel.Session` for asyncio."""

from collections.abc import Iterable

from tensorkeel import _native
from tensorkeel._handles import SessionHandle
from tensorkeel._types import Buffer
from tensorkeel.aio._loop import complete
from tensorkeel.aio.stream import Stream
from tensorkeel.blocks import Blocks


class Session(SessionHandle):
    """See `tensorkeel.Session`."""

    async def append(
        self,
        keys: Iterable[bytes],
        buffers: Iterable[Buffer],
        *,
        at: int | None = None,
        truncate: bool = False,
        state: int = 0,
        timeout: float | None = None,
    ) -> list[bytes]:
        """See `tensorkeel.Session.append`."""
        return await _change(self._native.append(keys, buffers, at, truncate, state, timeout))

    async def truncate(self, blocks: int, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Session.truncate`."""
        await _change(self._native.truncate(blocks, timeout))

    async def resolve(
        self,
        *,
        limit: int | None = None,
        at_least: int | None = None,
        verify: bool | None = None,
        timeout: float | None = None,
    ) -> Blocks:
        """See `tensorkeel.Session.resolve`."""
        return Blocks(await complete(self._native.resolve(limit, at_least, verify, timeout)))

    def stream(self, *, limit: int | None = None, timeout: float | None = None) -> Stream:
        """See `tensorkeel.Session.stream`."""
        return Stream(self._native.stream(limit, timeout))

    async def prefix_len(self, keys: Iterable[bytes], *, timeout: float | None = None) -> int:
        """See `tensorkeel.Session.prefix_len`."""
        return await complete(self._native.prefix_len(keys, timeout))


async def _change(call: _native.Call[list[bytes]]) -> list[bytes]:
    try:
        return await complete(call)
    except BaseException:
        call.retract()
        raise
    finally:
        # This lets the next change begin. A method would have Python look for signals again.
        del call
