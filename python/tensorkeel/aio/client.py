"""`tensorkeel.Client` for asyncio."""

from collections.abc import Iterable, Sequence
from typing import Any

from tensorkeel import _native
from tensorkeel._handles import ClientHandle
from tensorkeel._publishing import split, writer_of
from tensorkeel._types import OnProgress, Source, StrPath
from tensorkeel.aio._loop import complete
from tensorkeel.aio.cache import Cache
from tensorkeel.aio.weights import Weights
from tensorkeel.load import Load
from tensorkeel.proposals import Proposal, encode


class Client(ClientHandle):
    """See `tensorkeel.Client`."""

    def cache(
        self,
        namespace: str,
        *,
        rank: int = 0,
        ranks: int = 1,
        engine: str = "",
        replica: bool = False,
        any_ranks: bool = False,
        tenant: str | None = None,
    ) -> Cache:
        """See `tensorkeel.Client.cache`."""
        return Cache(self._native.cache(namespace, (rank, ranks), engine, replica, any_ranks, tenant))

    async def weights(
        self,
        model: str,
        version: str = "latest",
        *,
        shards: Sequence[str] | None = None,
        wait: bool = True,
        upcoming: bool = False,
        timeout: float | None = None,
    ) -> Weights:
        """See `tensorkeel.Client.weights`."""
        call = self._native.weights(model, version, shards, wait, upcoming, timeout)
        return Weights(await complete(call), timeout)

    async def publish(
        self,
        model: str,
        version: str,
        source: Source,
        *,
        base: str | None = None,
        writer: int | None = None,
        writers: int | None = None,
        attempt: str | None = None,
        progress: OnProgress | None = None,
        timeout: float | None = None,
    ) -> dict[str, Any]:
        """See `tensorkeel.Client.publish`."""
        options = writer_of(writer, writers, attempt), base
        return await complete(self._native.publish(model, version, split(source), options, progress, timeout))

    async def models(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.models`."""
        return await complete(self._native.models(timeout))

    async def alias(
        self, model: str, alias: str, version: str | None, *, timeout: float | None = None
    ) -> None:
        """See `tensorkeel.Client.alias`."""
        await complete(self._native.alias(model, alias, version, timeout))

    async def delete_version(self, model: str, version: str, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Client.delete_version`."""
        await complete(self._native.delete_version(model, version, timeout))

    async def prune(self, model: str, *, keep_last: int, timeout: float | None = None) -> list[str]:
        """See `tensorkeel.Client.prune`."""
        return await complete(self._native.prune(model, keep_last, timeout))

    async def arena(self, *, timeout: float | None = None) -> _native.Arena:
        """See `tensorkeel.Client.arena`."""
        return await complete(self._native.arena(timeout))

    async def status(self, *, timeout: float | None = None) -> dict[str, Any]:
        """See `tensorkeel.Client.status`."""
        return await complete(self._native.status(timeout))

    async def sessions(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.sessions`."""
        return await complete(self._native.sessions(timeout))

    async def namespaces(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.namespaces`."""
        return await complete(self._native.namespaces(timeout))

    async def tenants(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.tenants`."""
        return await complete(self._native.tenants(timeout))

    async def drain(self, node: str, *, undo: bool = False, timeout: float | None = None) -> None:
        """See `tensorkeel.Client.drain`."""
        await complete(self._native.set_draining(node, not undo, timeout))

    async def remains(self, node: str, *, timeout: float | None = None) -> dict[str, Any]:
        """See `tensorkeel.Client.remains`."""
        return await complete(self._native.remains(node, timeout))

    async def policies(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.policies`."""
        return await complete(self._native.policies(timeout))

    async def switch_policy(self, policy: str, enabled: bool, *, timeout: float | None = None) -> None:
        """See `tensorkeel.Client.switch_policy`."""
        await complete(self._native.switch_policy(policy, enabled, timeout))

    async def observe(self, *, timeout: float | None = None) -> Load:
        """See `tensorkeel.Client.observe`."""
        return Load.parse(await complete(self._native.observe(timeout)))

    async def propose(
        self, policy: str, proposals: Iterable[Proposal], *, timeout: float | None = None
    ) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.propose`."""
        return await complete(self._native.propose(policy, encode(proposals), timeout))

    async def decisions(self, *, timeout: float | None = None) -> list[dict[str, Any]]:
        """See `tensorkeel.Client.decisions`."""
        return await complete(self._native.decisions(timeout))


async def connect(
    socket: StrPath | None = None, *, lightly: bool = False, timeout: float | None = None
) -> Client:
    """See `tensorkeel.connect`."""
    return Client(await complete(_native.connect(socket, lightly, timeout)))
