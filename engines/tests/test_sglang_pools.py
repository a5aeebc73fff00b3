"""SGLang's own controller and host pools, for what the CPU cannot run: indexers, and very long contexts.

No model runs, so these compare bytes.
"""

import os
import threading
from contextlib import closing, contextmanager, nullcontext
from queue import SimpleQueue
from types import SimpleNamespace

import pytest
import tensorkeel as tk
import torch
from sglang.srt.mem_cache.hicache_storage import PoolHitPolicy, PoolName, PoolTransfer
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller as hybrid
from sglang.srt.mem_cache.memory_pool_host import DeepSeekV4PagedHostPool, LogicalHostPool
from sglang.srt.plugins.hook_registry import HookRegistry
from support import cluster_of, rot
from tensorkeel.engines import sglang, sglang_operations, sglang_plugin
from tensorkeel.engines.sglang import TensorkeelStorage

PAGE_TOKENS, TIMEOUT_S = 64, 100
C4, INDEXER, STATE = PoolName.DEEPSEEK_V4_C4, PoolName.DEEPSEEK_V4_C4_INDEXER, PoolName.DEEPSEEK_V4_C4_STATE


@pytest.fixture(scope="module")
def cluster():
    sglang_operations.register()
    HookRegistry.apply_hooks()
    with cluster_of(2) as cluster:
        yield cluster


def paged(pages, layers=3, item_bytes=256, layout="layer_first", page_tokens=PAGE_TOKENS):
    """With random contents."""
    on_device = [torch.zeros(1, item_bytes, dtype=torch.uint8)] * layers
    pool = DeepSeekV4PagedHostPool("", on_device, item_bytes, pages, page_tokens, layout, pin_memory=False)
    for buffer in pool.kv_buffer if layout == "layer_first" else [pool.kv_buffer]:
        buffer.random_(256)
    return pool


class Engine:
    """What lies between SGLang's tree and its storage. Page ``n`` of a conversation is that of each pool."""

    def __init__(self, socket, namespace, pools):
        self.pools, self._tokens = pools, pools[PoolName.KV].page_size
        options = {"socket": socket, "timeout": TIMEOUT_S, "interface_v1": 1}
        self._backend = TensorkeelStorage(SimpleNamespace(extra_config=options, tp_rank=0, tp_size=1))
        self._backend._namespace_in_use = lambda: namespace
        self._backend.register_mem_pool_host(pools[PoolName.KV])
        for name, pool in pools.items():
            self._backend.register_mem_host_pool_v2(pool, name)
        self._controller = controller = hybrid.HybridCacheController.__new__(hybrid.HybridCacheController)
        controller.storage_backend, controller.page_size = self._backend, self._tokens
        controller.storage_config = SimpleNamespace(is_storage_writer=True)
        controller.mem_pool_host = SimpleNamespace(layout_lease=nullcontext, entry_map={})
        controller.storage_stop_event, controller.prefetch_sync_queue = threading.Event(), SimpleQueue()
        controller.page_get_func = controller._page_get_zero_copy
        controller.page_set_func = controller._page_set_zero_copy

    def close(self):
        self._backend.close()

    def store(self, hashes, first=0, session=None):
        if session:
            sglang_operations._sessions[hashes[-1]] = session
        slots, transfers = self._slots(first, len(hashes)), self._transfers(hashes)
        operation = hybrid.StorageOperation(slots, [], None, hashes[first:], hashes[:first], transfers)
        self._controller._page_backup(operation)
        assert operation.completed_tokens == len(slots)

    def count(self, hashes, first=0):
        told = SimpleNamespace(prefix_keys=hashes[:first])
        return self._backend.batch_exists_v2(hashes[first:], self._transfers(hashes), told).kv_hit_pages

    def load(self, hashes, first=0):
        """How many pages SGLang is told of, and how many of each pool that has only its last."""
        handle, transfers = SimpleNamespace(rid="request"), self._transfers(hashes)
        operation = hybrid.PrefetchOperation(handle, [], None, hashes[:first], transfers)
        operation.hash_value, operation.host_indices = hashes[first:], self._slots(first, len(hashes))
        self._controller._page_transfer(operation)
        queue = self._controller.prefetch_sync_queue
        acks = [queue.get() for _ in range(queue.qsize())]
        return max(ack.completed_tokens or 0 for ack in acks) // self._tokens, acks[-1].pool_hits or {}

    def contents(self, name, pages):
        return [bytes(self.pools[name].get_data_page(page * self._tokens).numpy()) for page in pages]

    def _slots(self, first, end):
        return torch.arange(first * self._tokens, end * self._tokens)

    def _transfers(self, hashes):
        last = {"keys": hashes[-2:], "hit_policy": PoolHitPolicy.TRAILING_PAGES}
        known = {
            PoolName.SWA: {**last, "host_indices": self._slots(len(hashes) - 2, len(hashes))},
            STATE: {**last, "indices_from_pool": PoolName.SWA},
        }
        names = [name for name in self.pools if name != PoolName.KV]
        return [PoolTransfer(name, **known.get(name, {"indices_from_pool": PoolName.KV})) for name in names]


@pytest.fixture
def engines(cluster, monkeypatch):
    monkeypatch.setattr(sglang.sglang_variations, "record_of_each_token", lambda: None)
    monkeypatch.setattr(sglang_plugin, "process", sglang_plugin.Process())

    @contextmanager
    def two(make_pools):
        namespace = os.urandom(8).hex()
        first, second = (Engine(cluster.socket(host), namespace, make_pools()) for host in range(2))
        with closing(first), closing(second):
            yield first, second, cluster.connect(1).cache(namespace)

    return two


def conversation(pages):
    return [os.urandom(32).hex() for _ in range(pages)]


def like_deepseek_v4():
    """Its KV pool only numbers the pages."""
    further = {name: paged(300, layout="page_first") for name in (C4, INDEXER, PoolName.SWA, STATE)}
    return {PoolName.KV: LogicalHostPool(300 * PAGE_TOKENS, PAGE_TOKENS), **further}


def with_an_indexer():
    return {PoolName.KV: paged(300), PoolName.INDEXER: paged(300, item_bytes=132)}


@pytest.mark.parametrize("session", [None, "agent"])
@pytest.mark.parametrize("make_pools", [like_deepseek_v4, with_an_indexer])
def test_every_pool_gets_the_bytes_that_another_engine_had(engines, make_pools, session):
    with engines(make_pools) as (first, second, cache):
        hashes = conversation(290)
        first.store(hashes[:20], session=session)
        first.store(hashes, 20, session)
        trailing = {name: 2 for name in (PoolName.SWA, STATE) if name in first.pools}

        assert second.count(hashes + conversation(3), 10) == 280
        assert second.load(hashes, 10) == (280, trailing)

        for name in (name for name, pool in first.pools.items() if pool.size_per_token):
            pages = range(288 if name in trailing else 10, 290)
            assert second.contents(name, pages) == first.contents(name, pages)
            assert second.contents(name, [9, 290]) != first.contents(name, [9, 290])
        if session:
            assert len(cache.read(session)) == 290 * (2 if trailing else 3)


def test_a_page_whose_indexer_has_rotted_ends_the_hit(engines, cluster):
    with engines(lambda: with_an_indexer() | {PoolName.INDEXER: paged(300, 1, 1 << 17)}) as (first, *_):
        first.store(hashes := conversation(290))
        rot(cluster, 0, first.contents(PoolName.INDEXER, [200])[0][:64])

        assert first.load(hashes)[0] <= 200


def test_a_load_names_each_key_once_and_fetches_no_earlier_page(engines, monkeypatch):
    with engines(lambda: {PoolName.KV: paged(1000, 80, 64)}) as (first, *_):
        first.store(hashes := conversation(1000))
        streams, stream = [], tk.Cache.stream
        monkeypatch.setattr(
            tk.Cache, "stream", lambda it, keys, **rest: streams.append(keys) or stream(it, keys, **rest)
        )

        assert first.load(hashes, 500)[0] == 500

        assert list(map(len, streams)) == [2 * 500]


def test_a_context_with_more_blocks_than_a_call_may_name_hits_whole(engines, monkeypatch):
    monkeypatch.setattr(sglang, "_MAX_CALL_KEYS", 250)
    with engines(lambda: {PoolName.KV: paged(500)}) as (first, *_):
        hashes = conversation(500)
        first.store(hashes[:100], session="agent")
        first.store(hashes, 100, session="agent")

        for start in (0, 50, 300):
            assert first.count(hashes, start) == first.load(hashes, start)[0] == 500 - start
