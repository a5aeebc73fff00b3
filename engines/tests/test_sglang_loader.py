"""SGLang loads a checkout as it loads the folder that was published."""

import json
import shutil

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
from tensorkeel.engines.sglang_loader import weights_of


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
