"""A published folder loads as the model that the folder itself loads as, or not at all."""

import json
import shutil

import pytest
import torch
from harness.models import TINY, TINY_RETRAINED
from safetensors.torch import load_file, save_file
from support import cluster_of
from tensorkeel.engines.checkout import checkout
from tensorkeel.engines.transformers import load
from tensorkeel.engines.vllm.loader import TensorkeelLoader
from vllm.config.load import LoadConfig

FINAL, EARLIER = (load_file(folder / "model.safetensors") for folder in (TINY, TINY_RETRAINED))


@pytest.fixture(scope="module")
def cluster():
    with cluster_of(2) as cluster:
        yield cluster


@pytest.fixture
def publish(cluster, tmp_path, monkeypatch):
    """Publishes the configuration with these files, and gives the arguments of `load`."""
    monkeypatch.setenv("TENSORKEEL_SOCKET", str(cluster.socket(0)))
    client = cluster.connect(0)

    def publish(files, index=None):
        for name, tensors in files.items():
            (tmp_path / name).parent.mkdir(exist_ok=True)
            shutil.copy(TINY / "config.json", (tmp_path / name).parent)
            (save_file if name.endswith(".safetensors") else torch.save)(tensors, tmp_path / name)
        if index:
            names = {name: shard for shard in index for name in files[shard]}
            (tmp_path / "model.safetensors.index.json").write_text(json.dumps({"weight_map": names}))
        client.publish(tmp_path.name, "1", tmp_path)
        return client, tmp_path.name, "1"

    return publish


def by_transformers(published, **options):
    return load(*published, **options).state_dict()


def by_vllm(published, **options):
    source = TensorkeelLoader.Source(str(checkout(*published)), None, **options)
    return dict(TensorkeelLoader(LoadConfig())._get_weights_iterator(source))


def same(loaded, expected):
    return loaded.keys() == expected.keys() and all(
        torch.equal(loaded[name], expected[name]) for name in loaded
    )


def halves(tensors):
    items = list(tensors.items())
    return {"model-1-of-2.safetensors": dict(items[::2]), "model-2-of-2.safetensors": dict(items[1::2])}


def test_a_checkpoint_in_a_subfolder_is_loaded_only_if_it_is_asked_for(publish):
    published = publish({"model.safetensors": FINAL, "checkpoint-500/model.safetensors": EARLIER})

    for loader in (by_transformers, by_vllm):
        assert same(loader(published), FINAL)
        assert same(loader(published, subfolder="checkpoint-500"), EARLIER)


def test_a_shard_that_the_index_does_not_name_is_left_out(publish):
    published = publish({"model-1-of-1.safetensors": EARLIER, **halves(FINAL)}, index=halves(FINAL))

    assert same(by_transformers(published), FINAL)
    assert same(by_vllm(published), FINAL)


def test_two_shards_that_differ_in_a_tensor_are_refused(publish):
    shards = halves(FINAL)
    shards["model-1-of-2.safetensors"] = EARLIER
    published = publish(shards, index=shards)

    for loader in (by_transformers, by_vllm):
        with pytest.raises(ValueError, match=r"tensorkeel cannot load .* differ in"):
            loader(published)


@pytest.mark.parametrize(
    "files",
    [{"pytorch_model.bin": FINAL}, {"model.safetensors": dict(list(FINAL.items())[1:])}],
    ids=["pickled", "incomplete"],
)
def test_transformers_makes_up_no_parameter(publish, files):
    with pytest.raises(ValueError, match="tensorkeel cannot load"):
        by_transformers(publish(files))
