"""Engines that make other tensors of one picture share no block that was computed from it."""

import base64
import io
import random
from types import SimpleNamespace

import pytest
import torch
import transformers as hf
from harness.models import TINY
from harness.process import running
from harness.vllm_server import Vllm, connector
from PIL import Image
from safetensors.torch import load_file, save_file
from support import cluster_of

SMALL = {"hidden_size": 128, "intermediate_size": 256, "num_hidden_layers": 2, "num_attention_heads": 2}
TEMPLATE = "{{ messages[0].content }}"


def save_processor(folder, mean):
    tokenizer = hf.AutoTokenizer.from_pretrained(TINY)
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image>"]})
    size = {"size": {"shortest_edge": 64}, "crop_size": {"height": 64, "width": 64}}
    images = hf.CLIPImageProcessor(image_mean=[mean] * 3, image_std=[0.25] * 3, **size)
    options = {"vision_feature_select_strategy": "default", "num_additional_image_tokens": 1}
    processor = hf.LlavaProcessor(images, tokenizer, patch_size=8, chat_template=TEMPLATE, **options)
    processor.save_pretrained(folder)
    return tokenizer


def save_llava(folder):
    tokenizer = save_processor(folder, mean=0.5)
    torch.manual_seed(0)
    config = hf.LlavaConfig(
        vision_config=hf.CLIPVisionConfig(image_size=64, patch_size=8, **SMALL),
        # vLLM adds a token that stands for embeddings.
        text_config=hf.LlamaConfig(vocab_size=len(tokenizer) + 63, initializer_range=0.2, **SMALL),
        image_token_index=tokenizer.convert_tokens_to_ids("<image>"),
        image_seq_length=64,
    )
    hf.LlavaForConditionalGeneration(config).save_pretrained(folder)
    # vLLM expects the names that published models have.
    tensors = load_file(folder / "model.safetensors").items()
    renamed = {
        name.replace("vision_tower.", "vision_tower.vision_model."): it.clone() for name, it in tensors
    }
    save_file(renamed, folder / "model.safetensors", {"format": "pt"})


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    """vLLM's hash of a picture covers the model's path, so all engines have the same."""
    save_llava(folder := tmp_path_factory.mktemp("llava"))
    with cluster_of(2) as cluster:

        def engine(host, *flags):
            flags = [*flags, "--enable-prompt-embeds", *connector()]
            return Vllm(folder, cluster.socket(host), flags, max_tokens=512)

        engines = engine(0), engine(1), engine(1, "--mm-processor-kwargs", '{"do_normalize": false}')
        with running(*engines) as (first, same, flagged):
            yield SimpleNamespace(folder=folder, engine=engine, first=first, same=same, flagged=flagged)


def ask(engine, seed, *before, **naming):
    """The answer about a picture, and how many tokens came from the layer."""
    picture = io.BytesIO()
    Image.frombytes("RGB", (64, 64), random.Random(seed).randbytes(64 * 64 * 3)).save(picture, "PNG")
    url = f"data:image/png;base64,{base64.b64encode(picture.getvalue()).decode()}"
    content = [
        *before,
        {"type": "image_url", "image_url": seed and {"url": url}, **naming},
        {"type": "text", "text": "What is this?"},
    ]
    body = {"model": "model", "messages": [{"role": "user", "content": content}], "max_tokens": 8}
    answer = engine.call("/v1/chat/completions", body | {"temperature": 0, "return_token_ids": True})
    engine.forget()
    cached = (answer["usage"]["prompt_tokens_details"] or {}).get("cached_tokens") or 0
    return answer["choices"][0]["token_ids"], cached


def test_only_an_engine_with_the_same_options_gets_the_blocks_of_a_picture(site):
    computed, _ = ask(site.first, "options")

    answer, cached = ask(site.flagged, "options")

    assert (cached, answer != computed) == (0, True)
    assert ask(site.same, "options") == (computed, 64)


def test_a_picture_goes_by_its_contents_whatever_its_client_calls_it(site):
    cat, _ = ask(site.first, "a cat", uuid="image-1")

    dog, cached = ask(site.same, "a dog", uuid="image-1")

    assert (cached, dog != cat) == (0, True)
    assert ask(site.same, "a cat", uuid="image-2") == ask(site.same, "a cat") == (cat, 64)
    assert [ask(it, None, uuid="image-1") for it in (site.first, site.same)] == [(cat, 64), (dog, 64)]


def test_embeddings_beside_a_picture_go_by_their_contents(site):
    def embeddings(value):
        torch.save(torch.full((8, 128), value), file := io.BytesIO())
        return {"type": "prompt_embeds", "data": base64.b64encode(file.getvalue()).decode()}

    text = {"type": "text", "text": "What is this? " * 30}
    computed, _ = ask(site.first, "soft", embeddings(1.0), text)

    assert ask(site.same, "soft", embeddings(-1.0), text)[1] <= 64  # The picture may come first.
    answer, cached = ask(site.same, "soft", embeddings(1.0), text)
    assert (answer, cached >= 160) == (computed, True)


def test_a_corrected_processor_meets_no_block_of_the_old_one(site):
    computed, _ = ask(site.first, "files")
    save_processor(site.folder, mean=0.1)

    with running(site.engine(1)) as (corrected,):
        answer, cached = ask(corrected, "files")

        assert (cached, answer != computed) == (0, True)
        assert ask(corrected, "files") == (answer, 64)
    # It may read the new files at any time.
    assert ask(site.same, "files")[1] == 0
