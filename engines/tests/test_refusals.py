"""What an engine will not cache we do not either, and what we cannot cache we say."""

import json

import pytest
from harness.models import MLA, WINDOWED
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from sglang.srt.mem_cache.hicache_storage import PoolName
from support import cluster_of, prompt
from tensorkeel.engines.sglang import TensorkeelStorage


def test_nothing_is_shared_where_vllm_has_turned_prefix_caching_off():
    # vLLM does that for this backend, although it is asked for prefix caching.
    flags = ["--attention-backend", "CPU_MLA", "--enable-prefix-caching", *connector()]
    with cluster_of(2) as cluster, running(Vllm(MLA, cluster.socket(0), flags)) as (engine,):
        tokens = prompt("refused", 100)
        engine.generate(tokens, tokens=2)
        engine.forget()

        assert engine.generate(tokens, tokens=2).cached_tokens == 0
        assert cluster.connect(0).status()["blocks"] == 0
        assert "tensorkeel: prefix caching is off" in engine.log


def last_words(engine):
    try:
        until(lambda: engine.has_ended() or engine.is_ready())
        assert engine.has_ended()
        return engine.log
    finally:
        print(engine.log[-6000:])
        engine.stop()


def test_vllm_with_a_model_that_we_cannot_serve_ends_with_our_reason():
    overrides = json.dumps({"layer_types": ["sliding_attention"] * 6})

    log = last_words(Vllm(WINDOWED, flags=["--hf-overrides", overrides, *connector()]))

    assert "tensorkeel cannot share this model's cache: it has no layer with full attention" in log


@pytest.mark.parametrize(
    ("pool", "reason"), [(PoolName.DRAFT, "its draft has the pool"), (PoolName.INDEXER, "interface_v1")]
)
def test_sglang_with_a_pool_that_we_do_not_store_is_told_our_reason(pool, reason):
    storage = TensorkeelStorage.__new__(TensorkeelStorage)
    storage._options = {}

    with pytest.raises(ValueError, match=reason):
        storage.register_mem_host_pool_v2(None, pool)
