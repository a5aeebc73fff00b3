"""`tensorkeel.Watch` for asyncio."""

from tensorkeel._handles import WatchHandle
from tensorkeel._types import Tier
from tensorkeel.aio._loop import complete


class Watch(WatchHandle):
    """See `tensorkeel.Watch`."""

    async def changes(self, *, timeout: float | None = None) -> list[tuple[bytes, Tier | None]]:
        """See `tensorkeel.Watch.changes`."""
        call = self._native.changes(timeout)
        try:
            return await complete(call)
        except BaseException:
            call.retract()
            raise
