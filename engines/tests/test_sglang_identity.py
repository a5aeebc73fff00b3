"""An engine whose weights are not those that its namespace would name stays out of the shared cache."""

import base64
import json
import os
import pickle
import shutil
import urllib.request
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from harness.process import TIMEOUT_S, running, until
from harness.sglang_server import Sglang
from safetensors.torch import load_file
from sglang.srt.mem_cache.hicache_storage import PoolName
from sglang.srt.runtime_context import get_context, get_model
from support import cluster_of, prompt
from tensorkeel.engines import sglang
from tensorkeel.engines.sglang import TensorkeelStorage
from test_sglang import stored_keys
from transformers import AutoConfig

ADMIN_KEY = "the-key-of-this-test"
STORAGE = "/hicache/storage-backend"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """Each engine has loaded the same weights, except the one that a release has overtaken."""
    models = tmp_path_factory.mktemp("models")
    (models / "current").symlink_to(TINY_RETRAINED)
    (models / "draft").symlink_to(TINY)
    with cluster_of(2) as cluster:
        engines = (
            Sglang(models / "current", cluster.socket(0), module="releasing", label="tests"),
            *(
                Sglang(TINY, cluster.socket(0), flags=["--admin-api-key", ADMIN_KEY], label="tests")
                for _ in range(2)
            ),
            Sglang(TINY, cluster.socket(1), label="tests"),
        )
        with running(*engines) as (overtaken, *trained, untouched):
            yield SimpleNamespace(cluster=cluster, overtaken=overtaken, trained=trained, untouched=untouched)


def send(engine, method, path, body=None):
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {ADMIN_KEY}"}
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{engine.port}{path}", data, headers, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
        request, timeout=TIMEOUT_S
    ) as answer:
        return answer.read()


def send_when_idle(engine, method, path):
    """SGLang refuses it until the transfers of its last request have ended."""

    def is_accepted():
        try:
            return send(engine, method, path)
        except OSError:
            return False

    until(is_accepted)


def attach_again(engine):
    options = json.loads(send(engine, "GET", STORAGE))["hicache_storage_backend_extra_config"]
    backend = {"hicache_storage_backend": "dynamic", "hicache_storage_backend_extra_config_json": options}
    send_when_idle(engine, "DELETE", STORAGE)
    send(engine, "PUT", STORAGE, backend)


def store(site, name):
    """The untouched engine computes a prompt. Gives that and its answer, once its pages are in the layer."""
    tokens, cache = prompt(name), site.cluster.connect(0).cache(site.untouched.namespace)
    answer, _ = site.untouched.generate(tokens, tokens=4)
    stored_keys(SimpleNamespace(cache=cache, parts=2), tokens)
    return tokens, answer


def test_an_engine_that_a_release_overtakes_in_its_start_shares_nothing(site):
    tokens, expected = store(site, "release")

    answer, cached = site.overtaken.generate(tokens, tokens=4)

    assert (cached, answer != expected) == (0, True)
    assert site.trained[0].generate(tokens, tokens=4) == (expected, 640)


@pytest.mark.parametrize(("index", "version"), [(0, {"weight_version": "step 100"}), (1, {})])
def test_attaching_again_keeps_an_engine_in_the_cache_only_with_its_first_weights(site, index, version):
    engine = site.trained[index]
    attach_again(engine)
    tokens, expected = store(site, f"before update {index}")
    assert engine.generate(tokens, tokens=4) == (expected, 640)

    tensors = [
        item for item in load_file(TINY_RETRAINED / "model.safetensors").items() if ".layers." in item[0]
    ]
    update = {"serialized_named_tensors": [base64.b64encode(pickle.dumps(tensors)).decode()]}
    send_when_idle(engine, "POST", "/flush_cache")  # An update fails if its own flush is refused.
    send(engine, "POST", "/begin_weight_update", {})
    send(engine, "POST", "/update_weights_from_tensor", update | version)
    send(engine, "POST", "/end_weight_update", {})

    for name in ("after the update", "after attaching"):
        tokens, expected = store(site, f"{name} {index}")
        answer, cached = engine.generate(tokens, tokens=4)
        assert (cached, answer != expected) == (0, True)
        attach_again(engine)


def namespace(weights=None, *, dtype="float32", stage=(0, 1), meanwhile=lambda: None, **arguments):
    """That of an engine that starts with these arguments."""
    config = SimpleNamespace(model_name=f"dtype_{dtype}", is_rank_replicated=False)
    config.extra_config = {"socket": "no node", "weights": weights}
    vars(config).update(dict.fromkeys(("tp_rank", "pp_rank", "attn_cp_rank", "dcp_rank"), 0))
    vars(config).update(dict.fromkeys(("tp_size", "pp_size", "attn_cp_size", "dcp_size"), 1))
    pool = SimpleNamespace(layout="layer_first", storage_format_tag="", size_per_token=1, page_size=32)
    config.pp_rank, config.pp_size = stage
    pool.start_layer = 0  # As in a hybrid's pool.
    with (
        get_context().override_server_args(**{"model_path": str(TINY)} | arguments),
        patch.object(sglang.sglang_plugin, "process", sglang.sglang_plugin.Process()),
        closing(TensorkeelStorage(config)) as storage,
    ):
        sglang.sglang_plugin._before_load()
        model_config = SimpleNamespace(hf_config=AutoConfig.from_pretrained(get_model().model_path))
        sglang.sglang_plugin._before_build(
            SimpleNamespace(enable_hierarchical_cache=True, model_config=model_config)
        )
        meanwhile()
        storage.register_mem_pool_host(pool)
        return storage._namespace_in_use()


def test_scales_count_by_their_contents(tmp_path):
    scales, seen = tmp_path / "scales.json", []
    for contents in ("1", "2", "1"):
        scales.write_text(contents)
        seen.append(namespace(quantization_param_path=str(scales)))

    assert seen[0] == seen[2] != seen[1]


@pytest.mark.parametrize("load_format", ["remote_instance", "remote", "dummy"])
def test_weights_that_are_not_those_of_the_folder_must_be_named(load_format):
    with pytest.raises(ValueError, match=r"tensorkeel cannot .* no local file"):
        namespace(load_format=load_format)


def test_states_of_one_size_and_another_dtype_have_other_keys():
    seen = []
    for dtype in (torch.float16, torch.bfloat16, torch.float16):
        storage = TensorkeelStorage(SimpleNamespace(extra_config={"socket": "no node"}, tp_rank=0))
        pool = SimpleNamespace(layout="layer_first", size_per_token=64, temporal_dtype=dtype)
        pool.get_dummy_flat_data_page = lambda: torch.zeros(64)
        storage.register_mem_host_pool_v2(pool, PoolName.MAMBA)
        seen.append(storage._pool_keys(PoolName.MAMBA, ["page"]))
        storage.close()

    assert seen[0] == seen[2] != seen[1]


def test_no_call_gets_through_while_another_thread_is_leaving(site, monkeypatch):
    storage = TensorkeelStorage(SimpleNamespace(extra_config={"socket": site.cluster.socket(0)}))
    storage._namespace, storage._weights, slipped, close = "leaving", sglang.FIRST, [], storage.close
    monkeypatch.setattr(storage, "close", lambda: slipped.append(storage._attempt(lambda _: True)) or close())
    monkeypatch.setattr(sglang.sglang_plugin, "process", sglang.sglang_plugin.Process())
    with get_context().override_server_args(model_path=str(TINY)):
        assert storage._attempt(lambda _: True)
        storage.clear()

        assert storage._attempt(lambda _: True) is None
        assert slipped == [None]


def test_a_new_version_of_which_no_hook_has_heard_ends_the_sharing():
    assert namespace(meanwhile=lambda: get_context().override("test", weight_version="step 100")) is None


@pytest.mark.parametrize("is_relative", [False, True])
def test_a_configuration_from_another_file_counts_by_its_contents(tmp_path, is_relative):
    file, seen = tmp_path / "other.json", []
    name = os.path.relpath(file, TINY.resolve()) if is_relative else str(file)
    for contents in ("1", "2", "1"):
        file.write_text(contents)
        seen.append(namespace(decrypted_config_file=name))

    assert seen[0] == seen[2] not in (seen[1], namespace(), None)


def test_a_configuration_may_be_named_within_a_repository(tmp_path, monkeypatch):
    repository, seen = tmp_path / "models--org--tiny", []
    (repository / "refs").mkdir(parents=True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    for commit, contents in zip("abc", "121", strict=True):
        folder = shutil.copytree(TINY, repository / "snapshots" / (commit * 40))
        (folder / "other.json").write_text(contents)
        (repository / "refs/main").write_text(commit * 40)
        seen.append(namespace(model_path="org/tiny", decrypted_config_file="other.json"))

    assert seen[0] == seen[2] not in (seen[1], None)


@pytest.mark.parametrize("setting", [{"forward_hooks": [{"name": "steer"}]}, {"kt_weight_path": "experts"}])
def test_hooks_and_experts_from_elsewhere_must_be_named(setting):
    with pytest.raises(ValueError, match="tensorkeel cannot tell what this model computes"):
        namespace(**setting)

    assert namespace("one", **setting) == namespace("one", **setting) != namespace("one")


@pytest.mark.parametrize(
    "setting",
    [
        {"model_config_parser": "mistral"},
        {"model_loader_extra_config": '{"pattern": "other"}'},
        {"enable_precise_embedding_interpolation": True},
        {"enable_token_space_processor": True},
        {"enable_int8_mamba_checkpoint": True},
        {"hicache_storage_head_partition": 2},
        {"hicache_storage_layer_partition": 2},
        {"enable_dsa_cache_layer_split": True},
        {"enable_kv_cache_sharding": True},
        {"speculative_draft_kv_cache_dtype": "fp8_e5m2"},
        {"enable_quant_communications": True},
        {"enable_mis": True},
    ],
    ids=str,
)
def test_a_setting_that_decides_the_pages_is_in_the_namespace(setting):
    assert namespace(**setting) == namespace(**setting) != namespace()


def test_engines_that_differ_only_in_how_they_serve_have_one_namespace(monkeypatch):
    plain = namespace()
    for name in ("SGLANG_HOST_IP", "SGLANG_LOG_MS", "SGLANG_ROUTER_PORT_80_TCP_ADDR"):
        monkeypatch.setenv(name, "1")

    assert (
        namespace(port=1, random_seed=2, mem_fraction_static=0.3, api_key="4", chunked_prefill_size=64)
        == plain
    )


def test_a_name_for_the_weights_does_not_stand_for_the_configuration(tmp_path):
    config = AutoConfig.from_pretrained(shutil.copytree(TINY, tmp_path, dirs_exist_ok=True))
    assert namespace("one", model_path=str(tmp_path)) == namespace("one")

    config.rope_parameters["rope_theta"] *= 2
    config.save_pretrained(tmp_path)

    assert namespace("one", model_path=str(tmp_path)) not in (namespace("one"), None)


def test_an_ordinary_engine_keeps_the_namespace_of_its_stored_cache():
    """It changes only with the version of SGLang or transformers."""
    assert namespace("one") == "sglang/one/float32/b32/r0.0.0/1546ee8c2ed2dc36f6f99353d6fdf979"


def test_a_middle_stage_is_known_by_its_layers(monkeypatch):
    seen = []
    for partition in ("15,15,15,16", "14,15,16,16", "15,15,15,16"):
        monkeypatch.setenv("SGLANG_PP_LAYER_PARTITION", partition)
        seen.append(namespace(stage=(1, 4)))

    assert seen[0] == seen[2] != seen[1]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("SGLANG_AITER_KV_CACHE_LAYOUT", "vectorized_5d"),
        ("SGLANG_FP8_IGNORED_LAYERS", "q_proj"),
        ("SGLANG_EXTERNAL_MODEL_PACKAGE", "mine"),
        ("SGLANG_OF_A_LATER_RELEASE", "1"),
    ],
)
def test_a_variable_that_decides_the_pages_is_in_the_namespace(monkeypatch, name, value):
    plain = namespace()
    monkeypatch.setenv(name, value)

    assert namespace() not in (plain, None)


@pytest.mark.parametrize(("dtype", "kinds"), [("bfloat16", 1), ("float4_e2m1fn_x2", 3)])
def test_only_a_quantized_cache_is_known_by_its_gpu_and_kernel(dtype, kinds):
    seen = set()
    for capability, kernel in [((9, 0), "triton"), ((10, 0), "triton"), ((10, 0), "flashinfer")]:
        with (
            patch("torch.cuda.is_available", lambda: True),
            patch("torch.cuda.get_device_capability", return_value=capability),
        ):
            seen.add(namespace(dtype=dtype, attention_backend=kernel))

    assert len(seen) == kinds


def test_a_draft_counts_by_its_contents(tmp_path):
    def with_draft(source, **options):
        shutil.copytree(source, tmp_path, dirs_exist_ok=True)
        return namespace(speculative_algorithm="EAGLE", speculative_draft_model_path=str(tmp_path), **options)

    assert with_draft(TINY) == with_draft(TINY) not in (with_draft(TINY_RETRAINED), None)
    assert with_draft(TINY, meanwhile=(tmp_path / "later.safetensors").touch) is None


@pytest.mark.parametrize(
    "record", ["return_routed_experts", "return_indexer_topk", "prefill_weight_versions"]
)
def test_an_engine_that_reports_on_each_token_what_no_page_holds_shares_nothing(record, caplog):
    assert namespace(**{f"enable_{record}": True}) is None
    assert record.replace("_", "-") in caplog.text
