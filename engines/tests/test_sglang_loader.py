"""SGLang loads a checkout as it loads the folder that was published."""

import json
import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from harness.process import running
from harness.sglang_server import Sglang
from safetensors.torch import load_file, save_file
from sglang.srt.configs.load_config import LoadConfig
from sglang.srt.model_loader import loader as loaders
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from tensorkeel.engines.sglang_filling import filling, sees_every_gap
from tensorkeel.engines.sglang_loader import weights_of
from transformers import AutoConfig, AutoModelForCausalLM


@pytest.fixture(scope="module")
def cluster():
    with cluster_of(2) as cluster:
        yield cluster


@pytest.fixture
def published(cluster, tmp_path, monkeypatch):
    """Publishes the test's folder, and gives its checkout."""
    monkeypatch.setenv("TENSORKEEL_SOCKET", str(cluster.socket(0)))
    monkeypatch.setattr(loaders, "get_server_args", lambda: None)

    def publish():
        client = cluster.connect(0)
        client.publish(tmp_path.name, "1", tmp_path, timeout=120)
        return checkout(client, tmp_path.name, "1")

    return publish


def loaded(folder, draft=None, **options):
    loader = loaders.DefaultModelLoader(LoadConfig(draft_model_idx=draft))
    return {name: it.item() for name, it in weights_of(loader, loader.Source(str(folder), None, **options))}


def test_the_engine_gives_the_same_tokens_from_a_checkout(cluster, published, tmp_path):
    shutil.copytree(TINY, tmp_path, dirs_exist_ok=True)
    shutil.copy(TINY_RETRAINED / "model.safetensors", tmp_path / "older.safetensors")
    index = dict.fromkeys(load_file(TINY / "model.safetensors"), "model.safetensors")
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": index}))

    engines = Sglang(published(), cluster.socket(1)), Sglang(tmp_path, cluster.socket(0))
    with running(*engines) as (ours, theirs):
        assert ours.generate(prompt("checkout")) == theirs.generate(prompt("checkout"))


def test_sglang_chooses_the_shards_and_a_drafts_layer(published, tmp_path):
    (tmp_path / "vision").mkdir()
    layers = {f"model.mtp.layers.{at}.w": torch.tensor(at) for at in range(2)}
    save_file(layers, tmp_path / "model.safetensors")
    save_file({"extra": torch.tensor(5)}, tmp_path / "extra.safetensors")
    save_file({"eye": torch.tensor(7)}, tmp_path / "vision/model.safetensors")
    folder = published()

    assert loaded(folder, is_unused_weight=lambda name: name == "extra") == layers
    assert loaded(folder, draft=1) == {"extra": 5, "model.mtp.layers.0.w": 1}
    assert loaded(folder, prefix="v.", allow_patterns_overrides=["vision/*.safetensors"]) == {"v.eye": 7}


def test_a_model_that_is_not_in_safetensors_is_refused(published, tmp_path):
    torch.save({"w": torch.tensor(1)}, tmp_path / "pytorch_model.bin")

    with pytest.raises(ValueError, match="tensorkeel cannot load"):
        loaded(published())


def test_an_engine_starts_with_stacked_experts_and_switches_to_others(cluster):
    sizes = {"hidden_size": 128, "head_dim": 64, "moe_intermediate_size": 128, "vocab_size": 49152}
    counts = {"num_hidden_layers": 2, "num_attention_heads": 4, "num_experts": 4, "num_experts_per_tok": 2}
    config = AutoConfig.for_model("qwen3_moe", initializer_range=0.1, **sizes, **counts)
    config.architectures = ["Qwen3MoeForCausalLM"]
    files = {file.name: file.read_bytes() for file in TINY.glob("tokenizer*")}
    files["config.json"] = config.to_json_string().encode()
    client, tokens, expected = cluster.connect(0), prompt("experts", 100), []
    for step in range(2):
        torch.manual_seed(step)
        model = AutoModelForCausalLM.from_config(config)
        client.publish("experts", str(step), model.state_dict() | files, timeout=120)
        expected += model.generate(torch.tensor([tokens]), max_new_tokens=4, do_sample=False)[
            :, 100:
        ].tolist()

    with running(
        Sglang(checkout(client, "experts", "0"), cluster.socket(0), flags=["--admin-api-key", "key"])
    ) as (engine,):
        assert engine.generate(tokens, 4)[0] == expected[0]
        body = {"model_path": str(checkout(client, "experts", "1"))}
        engine.open("/update_weights_from_disk", body, {"Authorization": "Bearer key"}).close()
        assert engine.generate(tokens, 4)[0] == expected[1]


@pytest.mark.parametrize("left_out", [None, "expert", "bias"])
def test_a_later_load_must_fill_all_that_the_first_did_even_if_with_the_same_values(left_out):
    model = torch.nn.Sequential(layer := torch.nn.Linear(4, 4))
    layer.w13_weight, layer.unused = (torch.nn.Parameter(torch.zeros(3, 4, 4)) for _ in range(2))
    config = SimpleNamespace(model_path="folder", is_generation=False)

    def load(left_out):
        with filling(model, config, 1):
            for tensor in (layer.weight, layer.w13_weight[:2]):
                tensor.data.fill_(2)
            for name, tensor in (("expert", layer.w13_weight[2]), ("bias", layer.bias)):
                if name != left_out:
                    tensor.data.fill_(2)

    load(None)
    with pytest.raises(ValueError, match="tensorkeel cannot load") if left_out else nullcontext():
        load(left_out)

    assert all((tensor == 2).all() for tensor in (layer.weight, layer.bias, layer.w13_weight))


@pytest.mark.parametrize("is_falcon", [True, False])
def test_only_a_norm_that_sglang_never_calls_may_stay_unfilled(is_falcon):
    from sglang.srt.models.falcon_h1 import FalconH1HybridAttentionDecoderLayer

    model = torch.nn.Sequential(layer := torch.nn.Module())
    layer.q_norm, layer.k_norm = torch.nn.RMSNorm(4), torch.nn.RMSNorm(4)
    if is_falcon:
        layer.__class__ = FalconH1HybridAttentionDecoderLayer

    with (
        nullcontext() if is_falcon else pytest.raises(ValueError, match="k_norm"),
        filling(model, SimpleNamespace(model_path="folder", is_generation=False), 1),
    ):
        pass

    assert all((it == 1).all() for it in model.parameters())


@pytest.mark.parametrize("change", ["lora", "transposed"])
def test_a_gap_is_seen_under_an_adapter_and_not_ruled_out_in_a_rearranged_weight(change):
    from sglang.srt.lora.layers import BaseLayerWithLoRA

    model = torch.nn.Sequential(layer := torch.nn.Linear(4, 6, bias=False))
    layer.output_partition_sizes = [2, 2, 2]

    def load(rows):
        with filling(model, SimpleNamespace(model_path="folder", is_generation=False), 1):
            layer.weight.data[:rows] = 2

    load(6)
    if change == "lora":
        model[0] = BaseLayerWithLoRA(layer, None)
        with pytest.raises(ValueError, match="tensorkeel cannot load"):
            load(4)
    else:
        layer.weight = torch.nn.Parameter(layer.weight.t())
    load(6)

    assert sees_every_gap(model) == (change == "lora")
