"""An engine that has switched goes by the tensors that it holds, and not by those that it was given."""

import json
import shutil
from types import SimpleNamespace
from urllib.error import HTTPError

import pytest
import torch
from harness.models import GPT_OSS, TINY, TINY_RETRAINED
from harness.process import running, until
from harness.vllm_server import Vllm, connector
from safetensors.torch import load_file, save_file
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from test_vllm_training import ALARM, WHOLE, stored_by

UNUSED = {"model.layers.0.self_attn.rotary_emb.inv_freq": torch.ones(32)}


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with cluster_of(2) as cluster:
        client = cluster.connect(0)

        def version(name, model, change=dict):
            folder = shutil.copytree(model, tmp_path_factory.mktemp(name), dirs_exist_ok=True)
            tensors = change(load_file(model / "model.safetensors"))
            if model != GPT_OSS:
                del tensors["lm_head.weight"]
                settings = json.loads((model / "config.json").read_text()) | {"tie_word_embeddings": True}
                (folder / "config.json").write_text(json.dumps(settings))
            save_file(tensors, folder / "model.safetensors")
            client.publish("reloaded", name, folder, timeout=300)
            return checkout(client, "reloaded", name)

        def engine(folder, host=0):
            return Vllm(folder, cluster.socket(host), ["--load-format", "tensorkeel", *connector()])

        folders = version("released", TINY, lambda it: it | UNUSED), version("experts", GPT_OSS)
        with running(*map(engine, folders)) as (plain, lossy):
            yield SimpleNamespace(
                socket=cluster.socket(0), version=version, engine=engine, plain=plain, lossy=lossy
            )


def test_an_engine_whose_reload_leaves_the_experts_old_says_so_and_shares_nothing(site):
    assert site.lossy.generate(stored_by(site.lossy)[0]).cached_tokens == WHOLE

    site.lossy.switch_to(site.version("trained", GPT_OSS, lambda it: {name: -it[name] for name in it}))

    assert site.lossy.generate(stored_by(site.lossy)[0]).cached_tokens == 0
    until(lambda: ALARM in site.lossy.log and site.lossy.metric("tensorkeel_sharing") == 0)


def test_a_tensor_that_was_never_used_is_not_missed_and_a_later_engine_is_joined(site):
    site.plain.switch_to(folder := site.version("whole", TINY_RETRAINED))
    assert site.plain.generate(stored_by(site.plain)[0]).cached_tokens == WHOLE

    with running(site.engine(folder, host=1)) as (fresh,):
        until(
            lambda: site.plain.generate([100], tokens=1) and {*fresh.namespaces} <= {*site.plain.namespaces}
        )
        tokens, expected = stored_by(fresh)
        answer = site.plain.generate(tokens)

    assert (answer.tokens, answer.cached_tokens) == (expected, WHOLE)
    assert ALARM not in site.plain.log


def test_a_third_of_a_fused_tensor_is_missed(site):
    def without_keys(tensors):
        return {name: it for name, it in tensors.items() if name != "model.layers.3.self_attn.k_proj.weight"}

    site.plain.switch_to(site.version("gap", TINY, without_keys))

    until(lambda: ALARM in site.plain.log)
    site.plain.generate(tokens := prompt("gap"), tokens=1)
    site.plain.forget()
    assert site.plain.generate(tokens, tokens=1).cached_tokens == 0


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_reload_that_goes_on_where_a_failed_one_has_stopped_is_not_trusted(ranks):
    # This model takes a second reload, as DeepSeek and GLM do. Llama refuses it.
    settings = {"architectures": ["MiniCPMForCausalLM"], "scale_emb": 1, "scale_depth": 2}
    files = {it.name: it.read_bytes() for it in TINY.iterdir() if it.suffix != ".safetensors"}
    settings = json.loads(files["config.json"]) | settings | {"dim_model_base": 128}
    files["config.json"] = json.dumps(settings).encode()
    old, new = (load_file(it / "model.safetensors") for it in (TINY, TINY_RETRAINED))
    stray = {"model.layers.0.self_attn.q_norm.weight": old["model.norm.weight"]}
    with cluster_of(2) as cluster:
        client, flags = cluster.connect(0), ["--load-format", "tensorkeel", *connector()]
        for version, tensors in {"1": old, "2": new | stray, "3": new}.items():
            client.publish("policy", version, tensors | files, timeout=300)
        first, bad, good = (checkout(client, "policy", version) for version in "123")
        with running(Vllm(first, cluster.socket(0), [*flags, "--tensor-parallel-size", ranks])) as (engine,):
            with engine.paused():
                with pytest.raises(HTTPError):
                    engine.reload(bad)
                engine.reload(good)

            assert engine.generate(stored_by(engine)[0]).cached_tokens == 0
            until(lambda: ALARM in engine.log)

            engine.switch_to(good)
            assert engine.generate(stored_by(engine)[0]).cached_tokens == WHOLE


def test_an_engine_without_the_connector_gets_the_new_tied_head(site):
    old, new = site.version("alone", TINY), site.version("alone-trained", TINY_RETRAINED)
    engines = [Vllm(it, site.socket, ["--load-format", "tensorkeel"]) for it in (old, new)]
    with running(*engines) as (switched, started):
        switched.switch_to(new)

        assert switched.generate(tokens := prompt("tied")).tokens == started.generate(tokens).tokens


@pytest.mark.parametrize("ranks", [1, 2])
def test_an_engine_serves_and_shares_on_after_a_switch_that_cannot_be_made(ranks):
    with cluster_of(2) as cluster:
        client, flags = cluster.connect(0), ["--load-format", "tensorkeel", *connector()]
        for version, folder in {"1": TINY, "2": TINY_RETRAINED}.items():
            client.publish("policy", version, folder, timeout=300)
        first, deleted = (checkout(client, "policy", version) for version in "12")
        client.delete_version("policy", "2", timeout=300)
        with running(Vllm(first, cluster.socket(0), [*flags, "--tensor-parallel-size", ranks])) as (engine,):
            tokens, expected = stored_by(engine)

            with engine.paused(), pytest.raises(HTTPError):
                engine.reload(deleted)

            answer = engine.generate(tokens)
            assert (answer.tokens, answer.cached_tokens) == (expected, WHOLE)

            with engine.paused():
                engine.open("/collective_rpc", {"method": "reload_weights"}).close()
            assert engine.generate(tokens).tokens == expected
