"""SGLang knows a LoRA adapter that it loads at the start by its name and path, whatever the files hold."""

import json

import torch
from harness.models import TINY
from harness.process import running, until
from harness.sglang_server import Sglang
from safetensors.torch import save_file
from support import cluster_of, prompt


def train(folder, seed):
    torch.manual_seed(seed)
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": ["o_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    tensors = {
        f"base_model.model.model.layers.{layer}.self_attn.o_proj.lora_{side}.weight": torch.randn(shape) / 5
        for layer in range(4)
        for side, shape in (("A", (8, 256)), ("B", (128, 8)))
    }
    save_file(tensors, folder / "adapter_model.safetensors")


def test_new_files_under_an_old_name_meet_no_stale_block(tmp_path):
    tokens, flags = prompt("lora"), ["--lora-paths", f"tuned={tmp_path}", "--lora-backend", "torch_native"]
    with cluster_of(2) as cluster:
        train(tmp_path, seed=1)
        with running(*(Sglang(TINY, cluster.socket(host), flags=flags) for host in (0, 1))) as (first, same):
            old, _ = first.generate(tokens, lora_path="tuned")
            until(lambda: cluster.connect(0).status()["blocks"] >= 20 * 2)
            assert same.generate(tokens, lora_path="tuned") == (old, 640)

            train(tmp_path, seed=2)
            with running(Sglang(TINY, cluster.socket(1), flags=flags)) as (retrained,):
                new, cached = retrained.generate(tokens, lora_path="tuned")

    assert cached == 0
    assert new != old
