"""The L2 adapter: under LMCache's own benchmark, by itself, and between two vLLM engines."""

import json
import os
import select
import subprocess
import sys
from contextlib import closing
from dataclasses import replace

import pytest
import tensorkeel as tk
import torch
from harness.lmcache_server import Lmcache, adapter
from harness.models import TINY, TINY_RETRAINED
from harness.process import OFFLINE_ON_CPU, TIMEOUT_S, running, until
from harness.vllm_server import Vllm
from lmcache.v1.distributed.api import ObjectKey
from lmcache.v1.memory_management import MemoryObjMetadata, TensorMemoryObj
from recording import Call, calls, chain
from support import cluster_of, prompt, rot
from tensorkeel.engines import identity
from tensorkeel.engines.lmcache import TensorkeelAdapter


@pytest.fixture
def cluster():
    with cluster_of(2) as cluster:
        yield cluster


def bench(spec):
    command = [sys.executable, "-m", "lmcache.cli.main", "bench", "l2", "--no-skip-verify"]
    command += ["--l2-adapter", json.dumps(spec), "--num-keys", "16", "--data-size-kb", "256"]
    return subprocess.run(command, env=os.environ | OFFLINE_ON_CPU, capture_output=True, text=True)


def test_lmcache_verifies_what_it_reads_back(cluster):
    result = bench(adapter(cluster.socket(0), weights="bench"))

    assert result.returncode == 0, result.stdout + result.stderr
    assert cluster.connect(0).status()["used_bytes"] >= 16 * 256 << 10


def test_control_lmcache_notices_an_altered_byte(cluster):
    spec = adapter(cluster.socket(0), weights="bench") | {
        "module_path": "faulty_adapter",
        "class_name": "Altering",
    }

    result = bench(spec)

    assert result.returncode == 1
    assert "Traceback" not in result.stderr
    assert "mismatch" in (result.stdout + result.stderr).lower()


class Driver:
    """Calls an adapter as LMCache's controllers do."""

    def __init__(self, socket, **options):
        self.adapter = TensorkeelAdapter(adapter(socket, **options)["adapter_params"])
        self.close = self.adapter.close

    def store(self, keys, tensors):
        task = self.adapter.submit_store_task(keys, list(map(memory_object, tensors)))
        self.wait(self.adapter.get_store_event_fd())
        return self.adapter.pop_completed_store_tasks()[task].is_successful()

    def look_up(self, keys):
        task = self.adapter.submit_lookup_and_lock_task(keys, {})
        self.wait(self.adapter.get_lookup_and_lock_event_fd())
        return self.adapter.query_lookup_and_lock_result(task).popcount()

    def load(self, keys, tensors):
        task = self.adapter.submit_load_task(keys, list(map(memory_object, tensors)))
        self.wait(self.adapter.get_load_event_fd())
        return self.adapter.query_load_result(task).popcount()

    def wait(self, descriptor):
        assert select.select([descriptor], [], [], TIMEOUT_S)[0]
        os.eventfd_read(descriptor)


def memory_object(tensor):
    shapes, dtypes = [tensor.shape], [tensor.dtype]
    metadata = MemoryObjMetadata(
        tensor.shape, tensor.dtype, 0, tensor.nbytes, 1, shapes=shapes, dtypes=dtypes
    )
    return TensorMemoryObj(tensor.view(torch.uint8), metadata, None)


def keys_of(model, count=2):
    """As from an engine with our plugin."""
    name = f"{model}{identity.LMCACHE_MARK}{identity.weights_at(model)}"
    return [ObjectKey(bytes([index]) * 32, name, 0) for index in range(count)]


def test_objects_larger_than_a_block_outlive_their_node_once_locked(cluster):
    stored = [torch.randn(17 << 20), torch.randn(100)]
    loaded = list(map(torch.empty_like, stored))
    with closing(Driver(cluster.socket(0))) as writer, closing(Driver(cluster.socket(1))) as reader:
        assert writer.store(keys_of(TINY), stored)
        assert reader.look_up(keys_of(TINY, 3)) == 2
        cluster.kill(1)

        assert reader.load(keys_of(TINY), loaded) == 2
        assert all(map(torch.equal, loaded, stored))

        reader.adapter.submit_unlock(keys_of(TINY))
        assert reader.load(keys_of(TINY), loaded) == 0
        assert reader.look_up(keys_of(TINY)) == 0
        assert not reader.store(keys_of(TINY), stored)


def test_an_object_that_rots_after_its_lookup_is_not_loaded(cluster):
    stored, loaded = [torch.randn(10_000) for _ in range(2)], [torch.zeros(10_000) for _ in range(2)]
    with closing(Driver(cluster.socket(0))) as driver:
        assert driver.store(keys_of(TINY), stored)
        assert driver.look_up(keys_of(TINY)) == 2
        rot(cluster, 0, stored[1].numpy().tobytes())

        assert driver.load(keys_of(TINY), loaded) == 1
        assert torch.equal(loaded[0], stored[0])
        assert not loaded[1].any()


def test_other_weights_and_other_dtypes_get_nothing(cluster):
    with closing(Driver(cluster.socket(0))) as driver:
        assert driver.store(keys_of(TINY, 1), [torch.ones(64, dtype=torch.float16)])

        assert driver.look_up(keys_of(TINY_RETRAINED, 1)) == 0
        assert driver.load(keys_of(TINY, 1), [torch.empty(64, dtype=torch.bfloat16)]) == 0
        assert driver.load(keys_of(TINY, 1), [torch.empty(64, dtype=torch.float16)]) == 1


def test_objects_of_two_prompts_in_one_store_each_follow_their_own(cluster, monkeypatch):
    puts, put = [], tk.Cache.put

    def recorded(cache, keys, buffers, after=None, **options):
        puts.append(Call(list(keys), after))
        return put(cache, keys, buffers, after=after, **options)

    monkeypatch.setattr(tk.Cache, "put", recorded)
    keys = keys_of(TINY, 6)
    with closing(Driver(cluster.socket(0))) as driver:
        assert driver.look_up(keys[0::2]) == driver.look_up(keys[1::2]) == 0
        assert driver.store(keys[:4], [torch.ones(64)] * 4)
        assert driver.store(keys[4:], [torch.ones(64)] * 2)

        assert [len(chain(puts, put.keys[0])) for put in puts if put.after is None] == [3] * 4
        assert driver.look_up(keys[0::2]) == driver.look_up(keys[1::2]) == 3


def of_rank(keys, rank, ranks):
    return [replace(key, kv_rank=ObjectKey.ComputeKVRank(ranks, rank, ranks, rank)) for key in keys]


def test_eight_ranks_make_the_puts_of_one_and_each_gets_its_own_objects(cluster, monkeypatch):
    puts, put, results = [], tk.Cache.put, {}
    monkeypatch.setattr(tk.Cache, "put", lambda *given, **options: puts.append(1) or put(*given, **options))
    keys = [of_rank(keys_of(TINY, 3), rank, 8) for rank in range(8)]
    stored = [[torch.randn(64 + rank) for _ in range(3)] for rank in range(8)]
    with closing(Driver(cluster.socket(0))) as writer, closing(Driver(cluster.socket(1))) as reader:
        for rank in (3, 0, 7, 1, 6, 2, 5, 4):
            writer.adapter.submit_store_task(keys[rank], list(map(memory_object, stored[rank])))
        until(lambda: results.update(writer.adapter.pop_completed_store_tasks()) or len(results) == 8)

        assert all(result.is_successful() for result in results.values())
        assert len(puts) == 2
        for rank in reversed(range(8)):
            loaded = list(map(torch.empty_like, stored[rank]))
            assert reader.look_up(keys[rank]) == reader.load(keys[rank], loaded) == 3
            assert all(map(torch.equal, loaded, stored[rank]))
        assert reader.look_up(of_rank(keys[0], 0, 4)) == 0


def test_a_rank_whose_other_never_comes_fails_and_stores_nothing(cluster):
    keys = of_rank(keys_of(TINY), 0, 2)
    with closing(Driver(cluster.socket(0), timeout=2)) as driver:
        assert not driver.store(keys, [torch.ones(64)] * 2)
        assert driver.look_up(keys) == 0


def test_vllm_with_two_ranks_gets_the_prefix_through_lmcache(cluster):
    with running(*(Lmcache(adapter(cluster.socket(host))) for host in (0, 1))) as servers:
        engines = [Vllm(TINY, flags=[*server.vllm_flags, "--tensor-parallel-size", 2]) for server in servers]
        with running(*engines) as (first, second):
            cold = first.generate(prompt("ranks"))
            until(lambda: stored_bytes(servers[0]) >= 512 * 4096)

            answer = second.generate(prompt("ranks"))

            assert (answer.tokens, answer.cached_tokens) == (cold.tokens, 512)


def test_engines_whose_ranks_have_different_servers_share_nothing_even_with_named_weights(cluster):
    def split_among(servers):
        configs = [json.loads(server.vllm_flags[1]) for server in servers]
        urls = [f"tcp://127.0.0.1:{it['kv_connector_extra_config']['lmcache.mp.port']}" for it in configs]
        config = configs[0] | {"kv_connector_extra_config": {"lmcache.mp.server_urls": urls}}
        return Vllm(TINY, flags=["--kv-transfer-config", json.dumps(config), "--tensor-parallel-size", 2])

    specs = [adapter(cluster.socket(host), weights="tiny", no_lora=True) for host in (0, 0, 1, 1)]
    with (
        running(*map(Lmcache, specs)) as servers,
        running(split_among(servers[:2]), split_among(servers[2:])) as (first, second),
    ):
        cold = first.generate(prompt("ranks"))
        until(lambda: all("which ranks" in it.log or stored_bytes(it) >= 256 * 4096 for it in servers[:2]))

        answer = second.generate(prompt("ranks"))

        assert (answer.tokens, answer.cached_tokens) == (cold.tokens, 0)


def test_different_salts_share_nothing(cluster):
    salted = [[replace(key, cache_salt=salt) for key in keys_of(TINY)] for salt in ("one", "another", "")]
    with closing(Driver(cluster.socket(0))) as driver:
        assert driver.store(salted[0], [torch.ones(64)] * 2)

        assert list(map(driver.look_up, salted)) == [2, 0, 0]


def test_the_salt_names_the_tenant_and_a_malformed_one_stores_nothing(cluster):
    named, malformed = (
        [replace(key, cache_salt=f"tenant:{it}") for key in keys_of(TINY)] for it in ("a", "a b")
    )
    with closing(Driver(cluster.socket(0))) as driver:
        assert driver.store(named, [torch.ones(64)] * 2)
        assert not driver.store(malformed, [torch.ones(64)] * 2)

        assert [driver.look_up(named), driver.look_up(malformed)] == [2, 0]
    assert [it["tenant"] for it in cluster.connect().tenants()] == ["a"]


def test_vllm_on_another_host_gets_the_prefix_through_lmcache(cluster):
    with (
        running(
            *(Lmcache(adapter(cluster.socket(host)) | {"module_path": "recording"}) for host in (0, 1))
        ) as servers,
        running(*(Vllm(TINY, flags=server.vllm_flags) for server in servers)) as (first, second),
    ):
        tokens = prompt("lmcache")
        cold = first.generate(tokens)
        until(lambda: stored_bytes(servers[0]) >= 512 * 4096)

        answer = second.generate(tokens)

        assert cold.cached_tokens == 0
        assert (answer.tokens, answer.cached_tokens) == (cold.tokens, 512)
        assert cluster.connect(1).status()["fetched_bytes"] >= 512 * 4096

        # The next turn's objects follow those of the first, as heads and as parts, if the lookup names those.
        second.forget()
        second.generate(tokens + prompt("the next turn", 400))
        until(lambda: stored_bytes(servers[1]) >= 512 * 4096)
        puts = calls(servers[0], "put") + calls(servers[1], "put")
        assert [len(chain(puts, put.keys[0])) for put in puts if put.after is None] == [4, 4]


def stored_bytes(server):
    (status,) = server.call("/status")["storage_manager"]["l2_adapters"]
    return status["stored_bytes"]
