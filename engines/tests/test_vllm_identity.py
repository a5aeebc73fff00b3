"""Engines share no block if their weights or adapters differ, although their names and paths are the same."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest
from harness.models import TINY, TINY_RETRAINED
from harness.process import TIMEOUT_S, running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt
from tensorkeel.engines.vllm import layout
from test_sglang_lora import train


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    models = tmp_path_factory.mktemp("models")
    (models / "current").symlink_to(TINY)
    (models / "draft").symlink_to(TINY_RETRAINED)
    updating = {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": 1}
    with cluster_of(2) as cluster:
        engines = [
            Vllm(
                model,
                cluster.socket(host),
                ["--enable-lora", *connector(module=module)],
                environment=updating,
            )
            for model, host, module in [
                (models / "current", 0, "releasing"),
                (TINY_RETRAINED, 0, None),
                (TINY_RETRAINED, 1, None),
            ]
        ]
        with running(*engines) as (overtaken, first, second):
            yield SimpleNamespace(overtaken=overtaken, first=first, second=second)


def test_an_engine_that_a_release_overtakes_in_its_start_shares_nothing(site):
    tokens = prompt("release")
    old = site.overtaken.generate(tokens)
    site.overtaken.forget()

    new = site.first.generate(tokens)
    site.first.forget()

    assert (new.cached_tokens, new.tokens != old.tokens) == (0, True)
    assert site.overtaken.generate(tokens)[:3] == old[:3]
    assert site.second.generate(tokens)[:3] == (new.tokens, new.text, 640)


def test_an_adapter_that_was_trained_further_meets_no_block_of_its_old_self(site, tmp_path):
    tokens, answers = prompt("lora"), []
    for seed, engine in enumerate((site.first, site.second)):
        train(tmp_path, seed)
        engine.open("/v1/load_lora_adapter", {"lora_name": "tuned", "lora_path": str(tmp_path)}).close()
        answers.append([engine.generate(tokens, model=model) for model in ("tuned", "model")])
        engine.forget()
    (old, plain), (new, same) = answers

    assert (new.cached_tokens, new.tokens != old.tokens) == (0, True)
    assert (same.cached_tokens, same.tokens) == (640, plain.tokens)


def test_an_adapter_shares_its_blocks_until_other_files_are_loaded_under_its_name(site, tmp_path):
    def load(engine, **options):
        body = {"lora_name": "shared", "lora_path": str(tmp_path), **options}
        engine.open("/v1/load_lora_adapter", body).close()

    def take_turn(engine, seed):
        answer = engine.generate(prompt(seed), model="shared")
        engine.forget()
        return answer.tokens, answer.cached_tokens

    train(tmp_path, 0)
    for engine in site.first, site.second:
        load(engine)
    cold, _ = take_turn(site.first, "before")
    assert take_turn(site.second, "before") == (cold, 640)
    assert site.second.generate(prompt("before")).cached_tokens == 0

    train(tmp_path, 1)
    load(site.first, load_inplace=True)

    tokens, cached = take_turn(site.first, "before")
    assert (cached, tokens != cold) == (0, True)
    take_turn(site.first, "after")
    assert take_turn(site.second, "after")[1] == 0


def test_a_request_that_runs_across_the_swap_of_its_adapter_stores_nothing_under_the_old_one(site, tmp_path):
    def load(engine, seed):
        body = {"lora_name": "swapped", "lora_path": str(tmp_path / str(seed)), "load_inplace": bool(seed)}
        engine.open("/v1/load_lora_adapter", body).close()

    def handed_over(tokens):
        site.first.generate(tokens, tokens=1, model="swapped")
        site.first.forget()
        return site.second.generate(tokens, tokens=1, model="swapped").cached_tokens

    for seed in (0, 1):
        (tmp_path / str(seed)).mkdir()
        train(tmp_path / str(seed), seed)
    for engine in site.first, site.second:
        load(engine, 0)
    assert handed_over(prompt("before the swap")) == 640

    tokens, has_begun = prompt("across the swap", 8), Event()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(site.first.generate, tokens, None, 400, has_begun.set, model="swapped")
        assert has_begun.wait(TIMEOUT_S)
        load(site.first, 1)
        tokens = tokens + answer.result().tokens
    site.first.forget()

    _, own = (site.second.generate(tokens, model="swapped", cache_salt="own") for _ in range(2))
    assert site.second.generate(tokens, model="swapped").tokens == own.tokens
    load(site.second, 1)
    assert handed_over(prompt("after the swap")) == 640


@pytest.mark.parametrize("load_format", ["tensorizer", "ipc_cache", "dummy"])
def test_weights_that_are_not_those_of_the_folder_must_be_named(load_format):
    options = {}
    config = SimpleNamespace(
        model_config=SimpleNamespace(model=TINY, revision=None, model_weights=""),
        load_config=SimpleNamespace(load_format=load_format),
        kv_transfer_config=SimpleNamespace(kv_connector_extra_config=options),
        speculative_config=None,
    )

    with pytest.raises(ValueError, match=r"tensorkeel cannot .* no local file"):
        layout.weights(config)
    options["weights"] = "step 100"
    assert layout.weights(config) == "step 100"


def test_a_length_that_was_fitted_to_the_memory_is_not_taken_for_one_that_was_given(monkeypatch):
    from vllm.config import ModelConfig

    monkeypatch.setattr(layout.releases, "specs_of", lambda _: [SimpleNamespace(block_size=32)])
    config, caches = (
        MagicMock(speculative_config=None),
        MagicMock(kv_cache_groups=[MagicMock()], kv_tp_replicas=1),
    )
    config.parallel_config.world_size = 1

    def namespace(length):
        config.model_config = ModelConfig(str(TINY), max_model_len=length)
        config.model_config.max_model_len = 256
        return layout.namespaces(config, caches, [], 0, None)("weights")

    assert namespace(256) == namespace(256) != namespace(-1)


@pytest.mark.parametrize(("child", "policy"), [("TensorkeelConnector", "recompute"), ("Other", "fail")])
def test_a_failed_load_is_recomputed_under_a_multi_connector_too(child, policy):
    from vllm.config import KVTransferConfig
    from vllm.engine.arg_utils import EngineArgs

    children = {"connectors": [{"kv_connector": child, "kv_role": "kv_both"}]}
    transfer = KVTransferConfig(
        kv_connector="MultiConnector", kv_role="kv_both", kv_connector_extra_config=children
    )
    arguments = EngineArgs(str(TINY), kv_transfer_config=transfer, disable_hybrid_kv_cache_manager=True)

    assert arguments.create_engine_config().kv_transfer_config.kv_load_failure_policy == policy
