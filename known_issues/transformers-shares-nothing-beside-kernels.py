"""With Hugging Face's `kernels` package merely installed, a plain transformers model saves and restores
nothing.

Llama, Gemma 3, DeepSeek-V3, Qwen3.5, gpt-oss, Falcon-H1 and Granite alike; no kernel is asked for.

Cause: transformers decorates `apply_rotary_pos_emb` with `use_kernel_forward_from_hub`, which at import makes
it an object of `kernels` (the extra `transformers[kernels]`). `_patches`/`_is_known` in
engines/transformers_changes.py take it for a patch.
"""

# Seconds: 90
# Needs: engines kernels

import os
import tempfile

import torch
from harness.models import TINY
from scene import exit_with
from support import cluster_of, prompt
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.transformers import Sessions
from transformers import AutoModelForCausalLM


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"
        return show(scratch)


def show(scratch):

    torch.set_num_threads(1)
    folder = TINY
    tokens, found = prompt("turns", 200), []
    with cluster_of(2) as cluster:
        for host in (0, 1):
            model = AutoModelForCausalLM.from_pretrained(folder)
            turn = Sessions(model, Layer(cluster.socket(host), 30)).restore("agent", tokens)
            answer = model.generate(torch.tensor([tokens]), past_key_values=turn.cache, max_new_tokens=4)
            found.append((turn.cached_tokens, turn.save(answer[0].tolist())))
    print("(cached tokens, saved) on each host:", found)
    return int(found != [(0, True), (192, True)])


if __name__ == "__main__":
    exit_with(main)
