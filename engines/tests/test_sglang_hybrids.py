"""A model with sliding windows in SGLang.

In SGLang this random model only repeats a token, but its probabilities still depend on the cache.
"""

from contextlib import closing
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from harness.models import WINDOWED
from harness.process import TIMEOUT_S, running, until
from harness.sglang_server import PAGE_TOKENS, Sglang
from recording import calls
from sglang.srt.mem_cache.hicache_storage import PoolName, PoolTransfer
from sglang.srt.mem_cache.utils import get_storage_hash_str, storage_namespace_seed
from support import altered, cluster_of, prompt
from tensorkeel.engines import sglang

WINDOW_PAGES = 128 // PAGE_TOKENS


@pytest.fixture(scope="module")
def site():
    with cluster_of(3) as cluster:
        engines = [
            Sglang(WINDOWED, cluster.socket(host), module="recording", label="tests") for host in (0, 1)
        ]
        with running(*engines) as (first, second):
            cache = cluster.connect(2).cache(first.namespace)
            yield SimpleNamespace(cache=cache, first=first, second=second)


def score(engine, tokens):
    """The logarithms of some tokens' probabilities after the prompt, and how much of it was cached."""
    sampling = {"temperature": 0, "max_new_tokens": 1}
    options = {"return_logprob": True, "token_ids_logprob": list(range(100, 120))}
    meta = engine.call("/generate", {"input_ids": tokens, "sampling_params": sampling, **options})[
        "meta_info"
    ]
    return [value for value, *_ in meta["output_token_ids_logprobs"][0]], meta["cached_tokens"]


def compute_and_store(site, tokens):
    """The first engine's scores, and the keys of each put: those of the windows, and the others."""
    earlier = len(calls(site.first, "put"))
    scores, _ = score(site.first, tokens)

    def puts(of_windows):
        return [
            put.keys for put in calls(site.first, "put")[earlier:] if (b"/swa/" in put.keys[0]) == of_windows
        ]

    # A prompt is stored in several writes, in their order.
    last = get_storage_hash_str(tokens[:640], storage_namespace_seed(None, None), PAGE_TOKENS)[-1].encode()
    until(lambda: all(any(keys[-1].startswith(last) for keys in puts(kind)) for kind in (True, False)))
    until(lambda: all(site.cache.prefix_len(keys[-1:]) for keys in puts(True) + puts(False)))
    return scores, puts(True), puts(False)


def test_a_second_host_gives_the_scores_of_a_cold_run_and_asks_for_one_window(site):
    tokens = prompt("windowed")
    cold, _, _ = compute_and_store(site, tokens)

    scores, cached = score(site.second, tokens)

    assert (scores, cached) == (pytest.approx(cold, abs=1e-3), 640)
    windows = [call.keys for call in calls(site.second, "resolve") if b"/swa/" in call.keys[0]]
    assert list(map(len, windows)) == [WINDOW_PAGES]


def test_control_an_altered_window_gives_other_scores_and_a_lost_one_a_miss(site):
    for name, alters in [("altered", True), ("lost", False)]:
        tokens = prompt(name)
        cold, windows, others = compute_and_store(site, tokens)
        chains = [(keys, [bytes(block.data) for block in site.cache.resolve(keys)]) for keys in others]
        chains += [altered(site.cache.resolve(keys)) for keys in windows if alters]
        site.cache.drop()
        for chain in chains:
            site.cache.put(*chain)
        until(lambda: all(site.cache.prefix_len(keys[-1:]) for keys, _ in chains))  # noqa: B023

        scores, cached = score(site.second, tokens)

        assert cached == (640 if alters else 0)
        assert (scores == pytest.approx(cold, abs=1e-3)) == (not alters)


def test_a_state_that_exceeds_a_block_is_stored():
    states, loaded = torch.randn(2, (16 << 20) + 5), {}
    pool = SimpleNamespace(layout="page_first", page_size=1, size_per_token=states[0].nbytes)
    pool.get_data_page, pool.get_dummy_flat_data_page = (
        states.__getitem__,
        lambda: torch.zeros_like(states[0]),
    )
    pool.set_from_flat_data_page = lambda start, page: loaded.update({start: page.clone()})
    transfers = [PoolTransfer(PoolName.MAMBA, host_indices=torch.tensor([0, 1]), keys=["one", "other"])]
    with cluster_of(1) as cluster, patch.object(sglang, "_shared_weights", return_value=sglang.FIRST):
        config = SimpleNamespace(tp_rank=0, extra_config={"socket": cluster.socket(0), "timeout": TIMEOUT_S})
        with closing(sglang.TensorkeelStorage(config)) as storage:
            storage._namespace, storage._weights = "model", sglang.FIRST
            storage.register_mem_host_pool_v2(pool, PoolName.MAMBA)

            assert storage.batch_set_v2(transfers) == storage.batch_get_v2(transfers) == {"mamba": [True] * 2}
    assert torch.equal(torch.stack([loaded[0], loaded[1]]), states)
