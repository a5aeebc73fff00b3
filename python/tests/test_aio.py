"""The asyncio interface."""

import asyncio
import inspect

import pytest
import tensorkeel as tk
from support import KIB, fresh, holds, until
from tensorkeel import aio


@pytest.mark.parametrize("name", ["Client", "Cache", "Session", "Watch"])
def test_it_has_every_blocking_call_with_the_same_arguments(name: str) -> None:
    def calls(cls: type) -> dict[str, object]:
        methods = inspect.getmembers(cls, inspect.isfunction)
        return {name: inspect.signature(method).parameters for name, method in methods}

    assert calls(getattr(aio, name)) == calls(getattr(tk, name))


def test_many_agents_take_turns_on_one_thread(shared_cluster: tk.LocalCluster, namespace: str) -> None:
    async def agent(caches: list[aio.Cache], name: str) -> None:
        expected = fresh(0)
        for cache, size in zip(caches, (100, 300 * KIB, 100), strict=True):
            session, new = await cache.open(name), fresh(1, size)
            assert holds(await session.resolve(verify=True), expected)
            await session.append(*new)
            expected += new
        assert [block.key async for block in session.stream()] == expected.keys
        await caches[0].free(name)
        with pytest.raises(tk.Miss):
            await caches[1].read(name)

    async def main() -> None:
        caches = [(await aio.connect(shared_cluster.socket(host))).cache(namespace) for host in range(3)]
        await asyncio.gather(*(agent(caches, f"agent-{i}") for i in range(100)))

    asyncio.run(main())


def test_a_stream_whose_wait_was_cancelled_does_not_end_as_if_it_were_whole(
    lone_node: tk.LocalCluster,
) -> None:
    async def main() -> None:
        session = await (await aio.connect(lone_node.socket(0))).cache("model").open("agent")
        await session.append(*fresh(1))
        stream = session.stream()
        lone_node.pause(0)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(stream.batches()), 0.05)
        lone_node.resume(0)

        with pytest.raises(tk.Unavailable, match="cancelled"):
            await anext(stream.batches())

    asyncio.run(main())


def test_a_waiting_call_leaves_the_loop_free_and_can_be_cancelled(lone_node: tk.LocalCluster) -> None:
    async def main() -> None:
        session = await (await aio.connect(lone_node.socket(0))).cache("model").open("agent")
        await session.append(*fresh(1))
        lone_node.pause(0)
        waiting = asyncio.create_task(session.resolve())
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(session.resolve(), 0.05)

        lone_node.resume(0)
        with await waiting as blocks:
            assert len(blocks) == 1

    asyncio.run(main())
    client = lone_node.connect()
    until(lambda: client.status()["pins"] == 0)
