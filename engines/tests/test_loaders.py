"""A published folder loads as the model that the folder itself loads as, or not at all."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import patch

import pytest
import torch
import transformers
from harness.models import TINY, TINY_RETRAINED
from safetensors.torch import load_file, save_file
from strict_cuda import is_in_an_arena
from support import cluster_of
from tensorkeel.engines.checkout import checkout
from tensorkeel.engines.identity import model_settings
from tensorkeel.engines.tensors import detach_kept
from tensorkeel.engines.transformers import load
from tensorkeel.engines.vllm.loader import TensorkeelLoader
from transformers import AutoConfig, AutoModelForCausalLM, GenerationConfig
from vllm.config import ModelConfig
from vllm.config.load import LoadConfig
from vllm.model_executor.models.adapters import _load_st_projector
from vllm.transformers_utils.config import get_safetensors_params_metadata
from vllm.transformers_utils.repo_utils import get_hf_file_bytes, is_mistral_model_repo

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
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            if not (tmp_path / name).with_name("config.json").exists():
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


def test_the_tensors_of_two_writers_load_as_one_model(cluster, publish):
    parts = [part | {"config.json": (TINY / "config.json").read_bytes()} for part in halves(FINAL).values()]

    def write(rank):
        return cluster.connect(rank).publish(
            "joint", "1", parts[rank], writer=rank, writers=2, attempt="a", timeout=60
        )

    with ThreadPoolExecutor() as pool:
        list(pool.map(write, range(2)))

    for loader in (by_transformers, by_vllm):
        assert same(loader((cluster.connect(0), "joint", "1")), FINAL)


def test_an_earlier_save_does_not_hide_the_tensors_that_were_published_with_it(cluster, publish):
    client, files = cluster.connect(0), ("config.json", "model.safetensors")
    client.publish("both", "1", FINAL | {name: (TINY_RETRAINED / name).read_bytes() for name in files})

    for loader in (by_transformers, by_vllm):
        with pytest.raises(ValueError, match="cannot load version 1"):
            loader((client, "both", "1"))


def test_tensors_of_any_layout_come_back_as_they_were(cluster):
    client, grid = cluster.connect(0), torch.arange(12.0).reshape(3, 4)
    tensors = {
        "parameter": torch.nn.Parameter(grid.bfloat16()),
        "transposed": grid.T,
        "column": grid[:, 1],
        "one of a column": grid[1:2, 1],
        "expanded": grid[0, 1].expand(5),
        "scalar": torch.tensor(7),
        "empty": grid[:0],
        "mask": grid > 3,
        "conjugate": torch.complex(grid, grid).conj(),
    }
    client.publish("layouts", "1", tensors)

    with client.weights("layouts", "1") as weights:
        assert same({name: it.torch() for name, it in weights.tensors.items()}, tensors)
    for odd in (grid.to_sparse(), grid.to("meta"), grid.to(torch.complex128)):
        with pytest.raises(TypeError, match="odd"):
            client.publish("layouts", "2", {"odd": odd})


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


def test_transformers_does_not_leave_out_an_adapter_that_the_folder_has(publish, tmp_path):
    (tmp_path / "adapter_config.json").write_text('{"peft_type": "LORA"}')

    with pytest.raises(ValueError, match=r"tensorkeel cannot load .* adapter"):
        by_transformers(publish({"model.safetensors": FINAL}))


def test_transformers_does_not_pass_over_code_that_it_was_told_to_trust(publish, tmp_path):
    own = {"auto_map": {"AutoModelForCausalLM": "own.LlamaForCausalLM"}}
    (tmp_path / "config.json").write_text(json.dumps(json.loads((TINY / "config.json").read_text()) | own))
    published = publish({"model.safetensors": FINAL})

    assert same(by_transformers(published), FINAL)
    with pytest.raises(ValueError, match=r"tensorkeel cannot load .* code"):
        by_transformers(published, trust_remote_code=True)


def test_transformers_does_not_pass_over_a_generate_that_it_was_told_to_trust(publish, tmp_path):
    (tmp_path / "custom_generate").mkdir()
    (tmp_path / "custom_generate" / "generate.py").write_text("def generate(model, *_, **__): ...")
    published = publish({"model.safetensors": FINAL})

    assert same(by_transformers(published), FINAL)
    with pytest.raises(ValueError, match=r"tensorkeel cannot load .* code"):
        by_transformers(published, trust_remote_code=True)


def test_a_head_of_its_own_is_kept_although_the_configuration_ties_it(publish, tmp_path):
    config = json.loads((TINY / "config.json").read_text()) | {"tie_word_embeddings": True}
    (tmp_path / "config.json").write_text(json.dumps(config))
    published = publish(halves(FINAL), index=halves(FINAL))

    (model := ModelConfig(str(checkout(*published)))).maybe_untie_word_embeddings()

    assert not model.hf_config.tie_word_embeddings
    assert same(by_transformers(published), FINAL)


@pytest.mark.parametrize("shard", ["model.safetensors", "consolidated.safetensors"])
def test_vllm_learns_the_tensors_dtypes_from_a_checkout(publish, tmp_path, shard):
    folder = str(
        checkout(*publish({shard: FINAL, "checkpoint-500/model.safetensors": {"one": torch.ones(1)}}))
    )

    assert get_safetensors_params_metadata(folder) == get_safetensors_params_metadata(str(tmp_path))
    assert is_mistral_model_repo(folder) == is_mistral_model_repo(str(tmp_path))


def test_a_dense_module_of_any_size_is_part_of_an_embedding_model(publish, tmp_path, monkeypatch):
    monkeypatch.setattr("tensorkeel.engines.checkout._SIDE_FILE_BYTES", 0, raising=False)
    module = {"path": "2_Dense", "type": "sentence_transformers.models.Dense"}
    (tmp_path / "modules.json").write_text(json.dumps([{"path": "", "type": "models.Transformer"}, module]))
    (tmp_path / "2_Dense").mkdir()
    (tmp_path / "2_Dense/config.json").write_text('{"in_features": 8, "out_features": 8, "bias": false}')
    dense = {"linear.weight": torch.randn(8, 8)}
    files = {"model.safetensors": FINAL, "2_Dense/model.safetensors": dense, "old/model.safetensors": EARLIER}
    folder = checkout(*publish(files))

    layers = _load_st_projector(SimpleNamespace(model=str(folder), revision=None, head_dtype=torch.float32))

    assert [layer.weight.tolist() for layer in layers] == [dense["linear.weight"].tolist()]
    assert not (folder / "old/model.safetensors").exists()


@pytest.mark.parametrize(
    "text",
    ["", "null", '["q_proj"]', '{"modules": 1}', '[{"type": "Normalize"}]', '[{"path": [], "type": null}]'],
)
def test_an_odd_list_of_modules_does_not_keep_a_model_from_loading(publish, tmp_path, text):
    (tmp_path / "modules.json").write_text(text)

    model = load(*publish({"model.safetensors": FINAL}))

    assert torch.equal(model.model.embed_tokens.weight, FINAL["model.embed_tokens.weight"])


@pytest.mark.parametrize("name", ["adapters/retrieval/adapter_model.safetensors", "mask_embedding.pt"])
def test_vllm_finds_the_weights_that_it_reads_outside_its_loader(publish, tmp_path, name):
    folder = checkout(*publish({"model.safetensors": FINAL, name: {"one": torch.ones(1)}}))

    assert get_hf_file_bytes(name, str(folder)) == (tmp_path / name).read_bytes()


def configure(folder, **settings):
    (folder / "config.json").write_text(json.dumps(json.loads((TINY / "config.json").read_text()) | settings))


def assert_loads_as_its_folder(published, folder, **options):
    ours, theirs = load(*published, **options), AutoModelForCausalLM.from_pretrained(folder, **options)
    tokens = torch.arange(100, 120).unsqueeze(0)

    assert (type(ours), ours.dtype) == (type(theirs), theirs.dtype)
    assert ours.generation_config.to_dict() == theirs.generation_config.to_dict()
    assert model_settings(ours.config.to_dict()) == model_settings(theirs.config.to_dict())
    assert torch.equal(ours(tokens).logits, theirs(tokens).logits)
    assert ours.name_or_path == ours.config.name_or_path == str(checkout(*published))
    return ours


@pytest.mark.parametrize("has_own_file", [False, True])
def test_transformers_generates_by_the_folder_s_settings(publish, tmp_path, has_own_file):
    configure(tmp_path, num_beams=4, repetition_penalty=1.3)
    if has_own_file:
        GenerationConfig(num_beams=2).save_pretrained(tmp_path)

    model = assert_loads_as_its_folder(publish({"model.safetensors": FINAL}), tmp_path)

    assert model.generation_config.num_beams == (2 if has_own_file else 4)


@pytest.mark.parametrize("named", [None, "float16"])
def test_a_configuration_without_a_dtype_takes_that_of_the_index_or_the_tensors(publish, tmp_path, named):
    configure(tmp_path, dtype=None)
    shards = halves({name: tensor.bfloat16() for name, tensor in FINAL.items()})
    index = {"metadata": {"dtype": named} if named else {}}
    index["weight_map"] = {name: shard for shard in shards for name in shards[shard]}
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps(index))

    model = assert_loads_as_its_folder(publish(shards), tmp_path)

    assert model.dtype == getattr(torch, named or "bfloat16")


@pytest.mark.parametrize("architectures", [None, ["LLaMAForCausalLM"], ["MistralForCausalLM"]])
def test_a_folder_that_names_no_class_of_its_type_loads_by_the_type(publish, tmp_path, architectures):
    configure(tmp_path, architectures=architectures)

    assert_loads_as_its_folder(publish({"model.safetensors": FINAL}), tmp_path)


def test_a_class_that_transformers_lacks_is_not_taken_for_a_language_model(publish, tmp_path):
    configure(tmp_path, architectures=["LlamaRewardModel"])

    with pytest.raises(ValueError, match=r"tensorkeel cannot load .* no class LlamaRewardModel"):
        by_transformers(publish({"model.safetensors": FINAL}))


def test_options_change_the_configuration_as_they_do_for_a_folder(publish, tmp_path):
    published = publish({"model.safetensors": FINAL})
    rope = {"rope_type": "linear", "factor": 4.0, "rope_theta": 10000.0}

    assert_loads_as_its_folder(published, tmp_path, rope_parameters=rope, use_cache=False)
    assert_loads_as_its_folder(published, tmp_path, config=AutoConfig.from_pretrained(TINY, rms_norm_eps=0.1))


def test_tied_parameters_can_be_offloaded_to_disk(publish, tmp_path, tmp_path_factory):
    configure(tmp_path, tie_word_embeddings=True)
    tensors = {name: tensor for name, tensor in FINAL.items() if name != "lm_head.weight"}
    options = {"device_map": {"": "disk"}, "offload_folder": tmp_path_factory.mktemp("offloaded")}

    assert_loads_as_its_folder(publish({"model.safetensors": tensors}), tmp_path, **options)


def test_a_model_finds_the_files_that_it_reads_by_itself(publish, tmp_path, monkeypatch):
    """As Qwen2.5-Omni does with its speakers."""

    class WithSpeakers(transformers.LlamaForCausalLM):
        @classmethod
        def from_pretrained(cls, folder, **options):
            model = super().from_pretrained(folder, **options)
            model.speakers = torch.load(f"{folder}/spk_dict.pt")
            return model

    monkeypatch.setattr(transformers, "WithSpeakers", WithSpeakers, raising=False)
    configure(tmp_path, architectures=["WithSpeakers"])

    model = load(*publish({"model.safetensors": FINAL, "spk_dict.pt": {"one": torch.ones(1)}}))

    assert model.speakers == {"one": 1}
    assert same(model.state_dict(), FINAL)


def test_a_shard_that_the_index_names_and_the_version_lacks_is_refused(publish, tmp_path):
    index = {"metadata": {}, "weight_map": dict.fromkeys(FINAL, "gone.safetensors")}
    (tmp_path / "model.safetensors.index.json").write_text(json.dumps(index))

    with pytest.raises(ValueError, match=r"tensorkeel cannot load .*gone"):
        by_transformers(publish({"other.safetensors": FINAL}))


@pytest.mark.parametrize(
    ("config_format", "expected"), [("auto", EARLIER), ("mistral", EARLIER), ("hf", FINAL)]
)
def test_vllm_gets_the_tensors_that_fit_the_configuration_it_reads(
    publish, tmp_path, config_format, expected
):
    (tmp_path / "params.json").write_text("{}")
    folder = str(checkout(*publish({"model.safetensors": FINAL, "consolidated.safetensors": EARLIER})))
    loader = TensorkeelLoader(LoadConfig())
    with patch.object(TensorkeelLoader.__base__, "load_weights"):
        loader.load_weights(None, SimpleNamespace(config_format=config_format))

    assert is_mistral_model_repo(folder)
    assert same(dict(loader._get_weights_iterator(TensorkeelLoader.Source(folder, None))), expected)


def test_narrow_floats_arrive_as_safetensors_reads_them(publish, tmp_path):
    names = ["float4_e2m1fn_x2", "float8_e4m3fnuz", "float8_e5m2fnuz", "float8_e4m3fn", "float8_e8m0fnu"]
    data = torch.arange(24, dtype=torch.uint8).view(8, 3)

    loaded = by_vllm(
        publish({"model.safetensors": {it: data.clone().view(getattr(torch, it)) for it in names}})
    )

    for name, expected in load_file(tmp_path / "model.safetensors").items():
        assert (loaded[name].dtype, loaded[name].shape) == (expected.dtype, expected.shape)
        assert torch.equal(loaded[name].view(torch.uint8), data)


def test_vllm_gets_views_that_a_model_may_change_for_itself_alone(publish):
    published = publish({"model.safetensors": FINAL})
    changed, other = by_vllm(published), by_vllm(published)
    assert all(is_in_an_arena(tensor.data_ptr()) for tensor in changed.values())

    for tensor in changed.values():
        tensor.add_(1)

    assert same(changed, {name: tensor + 1 for name, tensor in FINAL.items()})
    assert same(other, FINAL)
    assert same(by_transformers(published), FINAL)


def test_what_a_model_keeps_is_its_own_after_the_load(publish, monkeypatch):
    tensors = {name: torch.rand(300, 1000) for name in ("changed", "dropped", "sliced")}
    published, kept = publish({"model.safetensors": tensors}), {}

    def load_weights(*_):
        given = by_vllm(published)
        kept.update(changed=given["changed"].neg_(), sliced=torch.nn.Parameter(given["sliced"][7:9].t()))

    monkeypatch.setattr(TensorkeelLoader.__base__, "load_weights", load_weights)
    TensorkeelLoader(LoadConfig()).load_weights(None, SimpleNamespace(config_format="auto"))

    assert same(kept, {"changed": -tensors["changed"], "sliced": tensors["sliced"][7:9].t()})
    assert not any(is_in_an_arena(tensor.data_ptr()) for tensor in kept.values())


def test_the_end_of_one_load_leaves_another_that_is_under_way_alone(publish):
    source = TensorkeelLoader.Source(str(checkout(*publish({"model.safetensors": FINAL}))), None)
    tensors = TensorkeelLoader(LoadConfig())._get_weights_iterator(source)
    first = next(tensors)

    detach_kept()

    assert same(dict([first, *tensors]), FINAL)


def test_a_rank_gets_what_vllms_own_loader_gives_it_and_in_that_order(publish, tmp_path):
    experts = {f"layers.0.mlp.experts.{at}.up_proj.weight": torch.rand(4) for at in range(4)}
    odd = {"empty": torch.ones(0, 3), "scalar": torch.tensor(3), "flags": torch.tensor([True, False])}
    files = {"m-10.safetensors": odd, "m-9.safetensors": experts, "m-1.safetensors": {"mtp": torch.ones(1)}}
    published = publish(files)

    def given(kind, folder):
        loader = kind(LoadConfig())
        loader.local_expert_ids = {1, 2}
        source = kind.Source(str(folder), None, is_unused_weight=lambda name: name == "mtp")
        return dict(loader._get_weights_iterator(source))

    ours, theirs = given(TensorkeelLoader, checkout(*published)), given(TensorkeelLoader.__base__, tmp_path)

    assert (list(ours), len(ours)) == (list(theirs), 5)
    assert same(ours, theirs)


def test_a_shard_whose_header_is_not_padded_gives_aligned_tensors(publish, tmp_path):
    header = b'{"w":{"dtype":"F32","shape":[2],"data_offsets":[0,8]}}'.ljust(57)
    data = torch.tensor([1.0, 2.0]).numpy().tobytes()
    (tmp_path / "model.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + data)

    tensor = by_vllm(publish({}))["w"]

    assert (tensor.tolist(), tensor.data_ptr() % 4) == ([1.0, 2.0], 0)
