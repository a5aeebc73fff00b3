"""Layers like those of current models, in vLLM's own manager and tensors. It compares bytes."""

from contextlib import closing

import pytest
import torch
from harness.models import TINY
from harness.process import until
from support import cluster_of, prompt
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.pages import Pages
from tensorkeel.engines.vllm import layout
from tensorkeel.engines.vllm.groups import Groups
from tensorkeel.engines.vllm.scheduler import Scheduler
from tensorkeel.engines.vllm.worker import Peers, Worker
from vllm import SamplingParams
from vllm.engine.arg_utils import EngineArgs
from vllm.utils.hashing import sha256
from vllm.v1 import kv_cache_interface as kinds
from vllm.v1.core import kv_cache_utils as utils
from vllm.v1.core.kv_cache_manager import KVCacheManager
from vllm.v1.request import Request
from vllm.v1.worker.utils import allocate_kv_cache

BLOCK_TOKENS, TIMEOUT_S = 128, 100


def attention(kind, block_size=BLOCK_TOKENS, head_size=64, **more):
    return kind(block_size=block_size, num_kv_heads=1, head_size=head_size, dtype=torch.bfloat16, **more)


FULL, LATENT = attention(kinds.FullAttentionSpec), attention(kinds.MLAAttentionSpec)
COMPRESSED = attention(kinds.MLAAttentionSpec, tokens_per_state=4)
RING = attention(kinds.CircularBufferSpec, 8, head_size_v=0)
STATE = kinds.MambaSpec(
    block_size=BLOCK_TOKENS, shapes=((3, 64), (8, 64)), dtypes=(torch.float32,) * 2, mamba_cache_mode="align"
)
MODELS = {
    "DeepSeek V4": [
        *(COMPRESSED, attention(kinds.SlidingWindowMLASpec, 64, sliding_window=128)),
        attention(kinds.SlidingWindowMLASpec, 4, sliding_window=8),
        attention(kinds.SlidingWindowMLASpec, 8, sliding_window=128),
    ],
    "DeepSeek V4.1": [COMPRESSED, RING, attention(kinds.SlidingWindowMLASpec, 64, sliding_window=128)],
    "DeepSeek V4.1 with replay": [
        *(COMPRESSED, RING),
        attention(kinds.SlidingWindowMLASpec, 64, sliding_window=128, bounded_replay=True),
    ],
    "GLM-5-Next": [STATE, STATE, LATENT, COMPRESSED, RING],
    "Qwen4": [STATE, STATE, FULL, COMPRESSED, RING],
    "Llama 4": [attention(kinds.ChunkedLocalAttentionSpec, attention_chunk_size=384), FULL],
}


class Engine:
    """Both halves of the connector. Its cache begins with random bytes, which stand for what it computes."""

    def __init__(self, config, layers, socket, namespace):
        specs = {f"model.layers.{at}.attention": spec for at, spec in enumerate(layers * 2)}
        (cache,) = utils.get_kv_cache_configs(config, [specs], [64 << 20])
        self._groups, self._layers = (
            Groups.of(config, cache),
            [it.layer_names for it in cache.kv_cache_groups],
        )
        self._tensors = allocate_kv_cache(
            cache, torch.device("cpu"), config.cache_config.get_resolved_kv_cache_layout()
        )
        storage = next(iter(self._tensors.values())).untyped_storage()
        torch.empty(0, dtype=torch.uint8).set_(storage).random_(256)
        block_tokens, self._hashed_tokens = utils.resolve_kv_cache_block_sizes(cache, config)
        self.manager = KVCacheManager(
            utils.generate_scheduler_kv_cache_config([cache]),
            max_model_len=2048,
            scheduler_block_size=block_tokens,
            hash_block_size=self._hashed_tokens,
        )
        pages = Pages(*self._groups.stored(layout.page_views(cache, self._tensors)))
        self._worker = Worker(Layer(socket, TIMEOUT_S), namespace, self._groups, pages, True, bool, Peers())
        self._scheduler = Scheduler(self.manager, self._groups, 1, "kv_both", TIMEOUT_S)

    def close(self):
        self._worker.close()

    def request(self, name, tokens):
        hasher = utils.get_request_block_hasher(self._hashed_tokens, sha256)
        return Request(name, tokens, SamplingParams(max_tokens=1), None, block_hasher=hasher)

    def load(self, request):
        until(lambda: self._step() or self._scheduler.loadable_tokens(request, 0) is not None)
        if tokens := self._scheduler.loadable_tokens(request, 0):
            self.manager.allocate_slots(
                request, 0, num_external_computed_tokens=tokens, delay_cache_blocks=True
            )
        self._scheduler.allocated(request, self.manager.get_block_ids(request.request_id), tokens)
        until(lambda: self._step() or not tokens or [ok for _, ok in self._worker.ended_loads()] == [True])
        return tokens

    def compute(self, request):
        assert self.load(request) == 0
        while tokens := min(BLOCK_TOKENS, request.num_tokens - request.num_computed_tokens):
            self.manager.new_step_starts()
            assert self.manager.allocate_slots(request, tokens)
            self._step({request.request_id: tokens})
            request.num_computed_tokens += tokens
        self._scheduler.finished(request)
        self.manager.free(request)
        until(lambda: self._step() or not self._scheduler.holds_pages)

    def contents(self, group, page):
        return [
            bytes(self._tensors[it][page].contiguous().view(torch.uint8).numpy())
            for it in self._layers[group]
        ]

    def _step(self, scheduled=None):
        orders = self._scheduler.orders(scheduled or {})
        self._worker.start(orders)
        self._worker.finish(orders)
        if reports := self._worker.reports():
            self._scheduler.hear(reports)


@pytest.fixture(scope="module")
def config():
    utils.init_none_hash(sha256)
    made = EngineArgs(str(TINY), max_model_len=2048, block_size=BLOCK_TOKENS).create_engine_config()
    made.cache_config.kv_cache_layout = "BLHNC"
    made.cache_config.mamba_cache_mode = "align"
    return made


@pytest.fixture(scope="module")
def cluster():
    with cluster_of(2) as cluster:
        yield cluster


@pytest.mark.parametrize("length", [650, 770], ids=["within a chunk", "after a chunk"])
@pytest.mark.parametrize("model", MODELS)
def test_another_engine_gets_every_page_of_vllms_own_hit(config, cluster, model, length):
    first, second = (Engine(config, MODELS[model], cluster.socket(host), model) for host in range(2))
    with closing(first), closing(second):
        tokens = prompt(None, length)
        first.compute(first.request("first turn", tokens))
        own, hit, *_ = first.manager.get_computed_blocks(first.request("next turn", tokens + prompt(None, 9)))

        assert second.load(second.request("moved", tokens + prompt(None, 9))) == hit == length // 128 * 128

        loaded = second.manager.get_block_ids("moved")
        for group, pages in enumerate(own.get_block_ids()):
            for position, page in enumerate(pages):
                assert not page or second.contents(group, loaded[group][position]) == first.contents(
                    group, page
                )


def test_a_model_that_drops_pages_of_full_attention_is_refused(config):
    spec = attention(kinds.RSWASpec, rswa_window=128)

    with pytest.raises(ValueError, match="RSWAManager drops pages"):
        Groups.of(config, kinds.KVCacheConfig(4, [], [kinds.KVCacheGroupSpec(["0"], spec)]))
