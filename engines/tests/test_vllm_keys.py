"""Namespaces, LMCache's names and keys tell apart whatever gives other bytes. No engine is started."""

import copy
import importlib.util
import shutil
import uuid
from types import SimpleNamespace
from unittest.mock import MagicMock, patch
from weakref import WeakSet

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from tensorkeel.engines.identity import LMCACHE_MARK
from tensorkeel.engines.joined import Joined
from tensorkeel.engines.vllm import layout, lmcache_salts, stamps, variations
from tensorkeel.engines.vllm.connector import TensorkeelConnector
from tensorkeel.engines.vllm.finder import Finder
from tensorkeel.engines.vllm.groups import Groups, Reach
from tensorkeel.engines.vllm.messages import Greeting
from vllm import SamplingParams, envs
from vllm.config import KVTransferConfig, SpeculativeConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.platforms import current_platform
from vllm.platforms.interface import DeviceCapability
from vllm.utils.hashing import sha256, sha256_cbor
from vllm.v1.core.kv_cache_utils import get_request_block_hasher, init_none_hash
from vllm.v1.kv_cache_interface import FullAttentionSpec, KVCacheConfig, KVCacheGroupSpec, KVCacheTensor
from vllm.v1.request import Request

H100, B200 = ((9, 0), torch.float8_e4m3fn), ((10, 0), torch.float8_e4m3fn)
MI300X, MI355X = ((9, 4), torch.float8_e4m3fnuz), ((9, 5), torch.float8_e4m3fn)


@pytest.fixture(scope="module")
def plain():
    transfer = KVTransferConfig(kv_connector="TensorkeelConnector", kv_role="kv_both")
    arguments = EngineArgs(
        str(TINY), dtype="float32", max_model_len=512, block_size=32, kv_transfer_config=transfer
    )
    return arguments.create_engine_config()


@pytest.fixture
def config(plain):
    return copy.deepcopy(plain)


def caches(dtype=torch.float32):
    spec = FullAttentionSpec(block_size=32, num_kv_heads=2, head_size=64, dtype=dtype)
    return KVCacheConfig(4, [KVCacheTensor(4, ["0"], 4, 1)], [KVCacheGroupSpec(["0"], spec)])


def names(config, gpu=H100, dtype=torch.float32):
    """The namespace of an engine with this configuration, and its name for LMCache."""
    config.instance_id, (capability, fp8) = uuid.uuid4().hex, gpu
    answers = {"get_device_capability": lambda *_: DeviceCapability(*capability), "fp8_dtype": lambda _: fp8}
    with patch.multiple(type(current_platform), **answers):
        namespace = layout.namespaces(config, caches(dtype), [], 0, None)(layout.weights(config) or "unknown")
        return namespace, lmcache_salts._mark(config, caches(dtype))


def differ(some, others):
    return all(one != other for one, other in zip(some, others, strict=True))


def test_an_ordinary_engine_keeps_the_names_of_its_stored_cache_on_any_gpu(config):
    config.kv_transfer_config.kv_connector_extra_config["weights"] = "one"
    config.device_config.device_type = "cuda"
    config.load_config.model_loader_extra_config = {"enable_multithread_load": True}
    # These change only with the version of vLLM or transformers.
    released = (
        "vllm/one/float32/b32/r0of1/dbe6e841b68790d6a5e9cd9a57badada",
        "##tensorkeel-ba19879b3cb6c9a35768a03abec7873e",
    )

    assert names(config, H100) == names(config, B200) == released


@pytest.mark.parametrize(("dtype", "gpus"), [("fp8", (MI300X, MI355X)), ("nvfp4", (H100, B200))])
def test_a_quantized_cache_is_known_by_its_gpu(config, dtype, gpus):
    config.cache_config.cache_dtype = dtype

    assert differ(*(names(config, gpu, torch.uint8) for gpu in gpus))
    assert names(config, gpus[0], torch.uint8) == names(config, gpus[0], torch.uint8)


def test_lmcache_s_name_has_the_gpu_also_where_its_server_must_name_the_weights(config, monkeypatch):
    monkeypatch.setattr(layout, "weights", lambda _: None)
    assert names(config, H100)[1] == names(config, B200)[1]
    assert names(config)[1].endswith(LMCACHE_MARK)
    config.cache_config.cache_dtype = "fp8"

    (_, one), (_, other) = names(config, MI300X), names(config, MI355X)

    assert one != other
    assert one.endswith(LMCACHE_MARK)


def test_a_cache_that_a_sparse_model_quantizes_by_itself_is_known_by_its_gpu(config):
    config.model_config.hf_text_config.index_topk = 2048

    assert differ(names(config, MI300X, torch.uint8), names(config, MI355X, torch.uint8))


@pytest.mark.parametrize(
    ("part", "name", "value"),
    [
        ("cache_config", "kv_cache_dtype_skip_layers", ["0"]),
        ("attention_config", "indexer_kv_dtype", "mxfp4"),
        ("model_config", "model_class_overrides", {"LlamaForCausalLM": "own:Llama"}),
        ("load_config", "model_loader_extra_config", {"pattern": "other"}),
        ("model_config", "quantization_config", "fp8_per_tensor"),
        ("attention_config", "use_non_causal", True),
        ("cache_config", "kv_sharing_fast_prefill", True),
        ("parallel_config", "worker_cls", "own.Worker"),
        ("parallel_config", "prefill_context_parallel_size", 2),
    ],
)
def test_a_setting_that_decides_the_pages_is_in_both_names(config, part, name, value):
    before = names(config)
    setattr(getattr(config, part), name, value)

    assert differ(before, names(config))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT", "1"),
        ("VLLM_MARLIN_INPUT_DTYPE", "int8"),
        ("VLLM_FLOAT32_MATMUL_PRECISION", "medium"),
        ("VLLM_CPU_INT4_W4A8", "0"),
    ],
)
def test_so_is_such_a_variable(config, monkeypatch, name, value):
    before = names(config)
    monkeypatch.setenv(name, value)

    assert differ(before, names(config))


def test_one_that_no_list_has_is_named(config, monkeypatch):
    before = names(config)
    monkeypatch.setitem(envs.environment_variables, "VLLM_OF_A_LATER_RELEASE", lambda: 1)

    assert differ(before, names(config))


def test_a_label_is_in_both_names(config):
    before = names(config)
    config.kv_transfer_config.kv_connector_extra_config["label"] = "run-1"

    assert differ(before, names(config))


def test_harmless_ones_are_not(config, monkeypatch):
    before = names(config)
    monkeypatch.setenv("VLLM_HOST_IP", "127.0.0.2")
    config.scheduler_config.max_num_seqs, config.cache_config.gpu_memory_utilization = 3, 0.5
    config.model_config.served_model_name, config.model_config.enforce_eager = "other", True

    assert names(config) == before


def test_overrides_count_by_what_they_do(plain):
    def with_epsilon(epsilon):
        def override(model):
            model.rms_norm_eps = epsilon
            return model

        arguments = EngineArgs(str(TINY), hf_overrides=override, kv_transfer_config=plain.kv_transfer_config)
        return names(arguments.create_engine_config())

    assert with_epsilon(0.1) == with_epsilon(0.1)
    assert differ(with_epsilon(0.1), with_epsilon(0.2))


def test_lmcache_s_name_has_the_layers_of_the_stages(config, monkeypatch):
    config.parallel_config.pipeline_parallel_size, seen = 3, set()
    for partition in ("1,1,2", "2,1,1"):
        monkeypatch.setenv("VLLM_PP_LAYER_PARTITION", partition)
        seen.add(names(config)[1])

    assert len(seen) == 2


def test_a_draft_counts_by_its_contents(config, tmp_path, monkeypatch):
    def load_draft(source):
        shutil.copytree(source, tmp_path, dirs_exist_ok=True)
        config.speculative_config = SpeculativeConfig(
            **{"model": str(tmp_path), "method": "draft_model", "num_speculative_tokens": 2},
            **{"target_model_config": config.model_config, "target_parallel_config": config.parallel_config},
        )
        draft = config.speculative_config.draft_model_config
        monkeypatch.setitem(stamps._of_workers, stamps._place(draft), stamps._stamp(draft))
        return names(config)

    assert load_draft(TINY) == load_draft(TINY)
    assert differ(load_draft(TINY), load_draft(TINY_RETRAINED))
    (tmp_path / "later.safetensors").touch()
    assert layout.weights(config) is None


def scheduler_of(config):
    connector = TensorkeelConnector(config, KVConnectorRole.SCHEDULER, caches())
    connector.bind_kv_cache_manager(MagicMock())
    return connector


def request_of(tokens, **inputs):
    init_none_hash(sha256)
    return Request(
        "one", tokens, SamplingParams(), None, block_hasher=get_request_block_hasher(32, sha256), **inputs
    )


def test_keys_cover_where_embeddings_count_and_their_dtype(config):
    scheduler_of(config)
    numbers = torch.ones(64, 8, dtype=torch.bfloat16)

    def keys(embedded, embeddings=numbers):
        mask = [at not in embedded for at in range(64)]
        return request_of([0] * 64, prompt_embeds=embeddings, prompt_is_token_ids=mask).block_hashes

    assert keys([8]) == keys([8], numbers.clone())
    assert differ(keys([8]), keys([8, 9]))
    assert differ(*(request_of(ids, prompt_embeds=numbers).block_hashes for ids in (None, [0] * 64)))
    assert differ(keys([8]), keys([8], numbers.view(torch.float16)))
    assert [one == other for one, other in zip(keys([8]), keys([8, 40]), strict=True)] == [True, False]


@pytest.mark.parametrize("returns_experts", [False, True])
def test_an_engine_that_returns_routed_experts_looks_for_no_block(config, returns_experts):
    config.aux_output_config.enable_return_routed_experts = returns_experts
    connector = scheduler_of(config)

    connector.on_new_request(request := request_of([1] * 100))
    tokens, _ = connector.get_num_new_matched_tokens(request, 0)
    finds = connector.build_connector_meta(SimpleNamespace(num_scheduled_tokens={})).finds

    assert (tokens, len(finds)) == ((0, 0) if returns_experts else (None, 1))


def handed_over(prefiller, decoder, tokens, decoders_hash=sha256):
    """What the second scheduler has its workers look for, once the first has answered."""
    for connector in prefiller, decoder:
        connector._greet([Greeting("the same")])
    request = request_of([1] * tokens)
    request.kv_transfer_params = {"do_remote_decode": True}
    request.kv_transfer_params = prefiller.request_finished(request, [])[1] | {"do_remote_prefill": True}
    init_none_hash(decoders_hash)
    decoder.on_new_request(request)
    (find,) = decoder.build_connector_meta(SimpleNamespace(num_scheduled_tokens={})).finds
    return find


@pytest.mark.parametrize("algorithm", [sha256, sha256_cbor])
def test_a_decoder_does_not_wait_for_keys_that_are_made_in_another_way(config, algorithm):
    find = handed_over(scheduler_of(config), scheduler_of(config), 100, algorithm)

    assert find.handed_over == (algorithm is sha256)


@pytest.mark.parametrize(("has_mtp", "blocks"), [(False, 3), (True, 2)])
def test_a_decoder_waits_for_the_checkpoint_that_its_prefiller_stores(config, has_mtp, blocks):
    groups = Groups(
        32, reach={1: Reach(32, lambda tokens: tokens - 1)}, tokens_after_a_hit=32 if has_mtp else 1
    )
    with patch.object(Groups, "of", lambda *_: groups):
        find = handed_over(scheduler_of(config), scheduler_of(config), 100)
    finder, stored = (
        Finder(MagicMock(timeout=300), "", groups, [0, 0]),
        groups.checkpoint_keys(find.keys, blocks),
    )
    reader = MagicMock(gather=list, checkpoint=lambda _, keys, **__: [] if keys == stored else None)
    finder.context, ended = lambda *_, **__: reader, MagicMock()

    assert len(finder._await_prefill(find, ended)) == blocks
    assert not ended.wait.called


@pytest.mark.parametrize("awaited", [0, 2, 3])
def test_a_decoders_rank_loads_what_its_turn_has_found_whatever_its_wait_has(awaited):
    finder = Finder(MagicMock(shares_lookups=True), "", Groups(32), [0])
    finder._await_prefill = lambda *_: ["awaited"] * awaited
    context, prefix = MagicMock(gather=lambda _: ["turn's"] * 2), SimpleNamespace(blocks=[])
    prefix.extend = prefix.blocks.extend

    list(finder.find(context, MagicMock(handed_over=True, usable=3), prefix, MagicMock()))

    assert prefix.blocks == ["turn's"] * 2


def test_a_decoders_rank_releases_what_its_wait_has_pinned_before_its_turn():
    finder, pinned = Finder(MagicMock(shares_lookups=True), "", Groups(32), [0]), WeakSet()

    def await_prefill(*_):
        pinned.add(blocks := Joined())
        return blocks

    finder._await_prefill = await_prefill
    context = MagicMock(gather=lambda _: [] if pinned else ["turn's"] * 2)
    prefix = SimpleNamespace(blocks=[])
    prefix.extend = prefix.blocks.extend

    list(finder.find(context, MagicMock(handed_over=True, usable=3), prefix, MagicMock()))

    assert prefix.blocks == ["turn's"] * 2


@pytest.fixture
def vllms_copy(config):
    """Makes the scheduler's half of vLLM's own copy of LMCache's connector. Its server has 64 tokens."""
    from vllm.distributed.kv_transfer.kv_connector.v1 import lmcache_mp_connector

    spec = lmcache_mp_connector.__spec__
    with patch.dict("os.environ", LMCACHE_USE_UPSTREAM_MP="1"):
        spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    server = MagicMock(**{"num_blocks_per_chunk.return_value": 1, "check_lookup_result.return_value": 64})
    module.create_scheduler_adapter = lambda *_: server
    module.LoadStoreOp = SimpleNamespace  # As in the older LMCache that it was written for.
    lmcache_salts._complete(module)
    return lambda: module.LMCacheMPConnector(config, KVConnectorRole.SCHEDULER, caches())


@pytest.mark.parametrize("returns_experts", [False, True])
def test_nor_does_it_load_from_lmcache(config, vllms_copy, returns_experts):
    config.aux_output_config.enable_return_routed_experts = returns_experts

    tokens, _ = vllms_copy().get_num_new_matched_tokens(request_of([1] * 100), 0)

    assert tokens == (0 if returns_experts else 64)


@pytest.mark.parametrize("event", [None, "leave_shared_cache", "reset_cache"])
def test_a_request_that_runs_across_a_reload_stores_nothing_through_vllm_s_copy(vllms_copy, event):
    connector, request = vllms_copy(), request_of([1] * 200)
    connector.get_num_new_matched_tokens(request, 64)
    connector.update_state_after_alloc(request, SimpleNamespace(get_block_ids=lambda: ([*range(7)],)), 0)
    if event:
        getattr(connector, event)()

    step = MagicMock(scheduled_new_reqs=[SimpleNamespace(req_id="one")], num_scheduled_tokens={"one": 136})
    stores = connector.build_connector_meta(step).requests

    assert [(store.direction, store.cache_salt) for store in stores] == ([] if event else [("STORE", "")])


def test_a_rank_without_a_tower_is_no_witness_against_one_that_has_it(config):
    def kind(**widths):
        layers = {name: torch.nn.Linear(4, width) for name, width in widths.items()}
        return variations.of_tensors(config, torch.nn.ModuleDict(layers))

    assert kind(text=4, tower=4) == kind(text=4, tower=4)
    assert len({kind(text=4), kind(text=4, tower=4), kind(text=4, tower=2)}) == 3
