"""`tensorkeel.Cache` for asyncio."""

from collections.abc import Iterable
from typing import Any

from tensorkeel._handles import CacheHandle
from tensorkeel._types import Buffer
from tensorkeel.aio._loop import complete
from tensorkeel.aio.session import Session
from tensorkeel.aio.stream import Stream
from tensorkeel.aio.turn import Turn
from tensorkeel.aio.watch import Watch
from tensorkeel.blocks import Blocks


class Cache(CacheHandle):
    """See `tensorkeel.Cache`."""

    async def turn(self, name: str, *, branches: bool = False, timeout: float | None = None) -> Turn:
        """See `tensorkeel.Cache.turn`."""
        return Turn(await complete(self._native.turn(name, branches, timeout)))

    async def open(self, name: str, *, timeout: float | None = None) -> Session:
        """See `tensorkeel.Cache.open`."""
        return Session(await complete(self._native.open(name, timeout)))

    async def read(self, name: str, *, verify: bool | None = None, timeout: float | None = None) -> Blocks:
        """See `tensorkeel.Cache.read`."""
        return Blocks(await complete(self._native.read(name, verify, timeout)))

    async def fork(
        self,
        parent: str,
        child: str,
        blocks: int | None = None,
        *,
        versions: Iterable[bytes] | None = None,
        timeout: float | None = None,
    ) -> Session:
        """See `tensorkeel.Cache.fork`."""
        return Session(await complete(self._native.fork(parent, child, blocks, versions, timeout)))

    async def free(self, name: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.free`."""
        await complete(self._native.free(name, timeout))

    async def home(self, name: str, *, timeout: float | None = None) -> str:
        """See `tensorkeel.Cache.home`."""
        return await complete(self._native.home(name, timeout))

    async def costs(self, name: str, *, timeout: float | None = None) -> dict[str, Any]:
        """See `tensorkeel.Cache.costs`."""
        return await complete(self._native.costs(name, timeout))

    async def prepare(self, name: str, on: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.prepare`."""
        await complete(self._native.prepare(name, on, timeout))

    async def move(self, name: str, to: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.move`."""
        await complete(self._native.move_to(name, to, timeout))

    async def prefetch(self, name: str, to: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.prefetch`."""
        await complete(self._native.prefetch(name, to, timeout))

    async def put(
        self,
        keys: Iterable[bytes],
        buffers: Iterable[Buffer],
        *,
        after: bytes | None = None,
        freed_with: tuple[str, str] | None = None,
        each_key: bool = False,
        timeout: float | None = None,
    ) -> list[bytes]:
        """See `tensorkeel.Cache.put`."""
        return await complete(self._native.put(keys, buffers, after, freed_with, each_key, timeout))

    async def resolve(
        self,
        keys: Iterable[bytes],
        versions: Iterable[bytes] | None = None,
        *,
        verify: bool | None = None,
        timeout: float | None = None,
    ) -> Blocks:
        """See `tensorkeel.Cache.resolve`."""
        return Blocks(await complete(self._native.resolve(keys, versions, verify, timeout)))

    def stream(
        self, keys: Iterable[bytes], versions: Iterable[bytes] | None = None, *, timeout: float | None = None
    ) -> Stream:
        """See `tensorkeel.Cache.stream`."""
        return Stream(self._native.stream(keys, versions, timeout))

    async def prefix_len(self, keys: Iterable[bytes], *, timeout: float | None = None) -> int:
        """See `tensorkeel.Cache.prefix_len`."""
        return await complete(self._native.prefix_len(keys, timeout))

    def watch(self) -> Watch:
        """See `tensorkeel.Cache.watch`."""
        return Watch(self._native.watch())

    async def sessions(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Cache.sessions`."""
        return await complete(self._native.sessions(timeout))

    async def pin(self, name: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.pin`."""
        await complete(self._native.retain(name, True, None, timeout))

    async def unpin(self, name: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.unpin`."""
        await complete(self._native.retain(name, False, None, timeout))

    async def expire(self, name: str, after: float, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.expire`."""
        await complete(self._native.retain(name, False, after, timeout))

    async def set_quota(self, bytes_per_node: int | None, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.set_quota`."""
        await complete(self._native.set_quota(bytes_per_node, timeout))

    async def describe(self, model: str, settings: dict[str, str], *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.describe`."""
        await complete(self._native.describe(model, settings, timeout))

    async def leave(self, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Cache.leave`."""
        await complete(self._native.leave(timeout))

    async def drop(self, *, timeout: float | None = None) -> int:
        """See `tensorkeel.Cache.drop`."""
        return await complete(self._native.drop(timeout))
