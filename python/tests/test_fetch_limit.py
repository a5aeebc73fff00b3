"""A caller that would rather recompute than wait."""

import asyncio
from contextlib import closing

import pytest
import tensorkeel as tk
import tensorkeel.aio
from tensorkeel.engines.context import Context
from tensorkeel.engines.layer import Layer

KEYS, BUFFERS = [b"first", b"second"], [b"one", b"two"]
NOTHING = tk.FetchLimit(0)


def outcome(blocks: tk.Blocks) -> tuple[int, int, bool]:
    with blocks:
        return len(blocks), blocks.missed, blocks.shed


def test_what_is_shed_is_missed_and_still_there(cache: tk.Cache, remote: tk.Cache) -> None:
    cache.open("agent").append(KEYS, BUFFERS)
    hasty = remote.with_fetch_limit(NOTHING)

    assert outcome(hasty.read("agent")) == outcome(hasty.open("agent").resolve()) == (0, 2, True)

    patient = hasty.with_fetch_limit(tk.FetchLimit(max=20, base=0, per_block=10))
    assert outcome(patient.read("agent")) == outcome(hasty.read("agent")) == (2, 0, False)


def test_asyncio_sheds_by_keys(shared_cluster: tk.LocalCluster, cache: tk.Cache, namespace: str) -> None:
    cache.put(KEYS, BUFFERS)

    async def resolve(limit: tk.FetchLimit | None) -> tuple[int, int, bool]:
        client = await tensorkeel.aio.connect(shared_cluster.socket(1))
        return outcome(await client.cache(namespace).with_fetch_limit(limit).resolve(KEYS))

    assert [asyncio.run(resolve(limit)) for limit in (NOTHING, None)] == [(0, 2, True), (2, 0, False)]


def test_an_engine_takes_it_as_an_option(
    shared_cluster: tk.LocalCluster, cache: tk.Cache, namespace: str
) -> None:
    cache.put(KEYS, BUFFERS)

    def found(limit: object) -> int:
        with closing(Layer.from_options({"socket": shared_cluster.socket(1), "fetch_limit": limit})) as layer:
            return len(Context(layer, namespace, 3, None).find(KEYS))

    assert [found(limit) for limit in (0, {"max": 4, "base": 0}, 4)] == [0, 0, 2]


def test_a_negative_limit_is_refused() -> None:
    with pytest.raises(ValueError, match="zero or more"):
        tk.FetchLimit(1, per_block=-1)


def test_an_engine_counts_what_is_shed_and_does_not_put_it_again(
    shared_cluster: tk.LocalCluster, cache: tk.Cache, namespace: str
) -> None:
    def refuse(_: tk.Cache) -> None:
        raise tk.Shed

    cache.put(KEYS, BUFFERS)
    with closing(Layer(shared_cluster.socket(1), fetch_limit=NOTHING)) as layer:
        context = Context(layer, namespace, 3, None)

        assert context.find(KEYS) == []
        assert not context.save(0, KEYS, BUFFERS)
        assert layer.write(namespace, refuse) is None
        assert layer.shed_calls == 2
