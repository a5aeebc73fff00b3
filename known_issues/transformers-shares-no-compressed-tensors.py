"""A checkpoint in the compressed-tensors format (llm-compressor's W8A8 here) saves and restores nothing in
transformers.

It is loaded by a plain `from_pretrained`.

Cause: transformers' own quantizer has compressed_tensors wrap each Linear's `forward`. `_LIBRARIES` in
engines/transformers_changes.py lacks that package, so `_foreign_hooks` doubts the model for ever, although
config.quantization_config and the tensors name all that it does. The control loads the model unquantized.
"""

# Seconds: 90
# Needs: engines

import json
import os
import tempfile

import torch
from compressed_tensors.quantization import QuantizationConfig, preset_name_to_scheme
from harness.models import TINY
from safetensors.torch import load_file, save_file
from scene import IS_CONTROL, exit_with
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

    tensors = load_file(TINY / "model.safetensors")
    for name in [it for it in tensors if it.endswith("_proj.weight")]:
        scale = tensors[f"{name}_scale"] = tensors[name].abs().amax(1, keepdim=True) / 127
        tensors[name] = (tensors[name] / scale).round().to(torch.int8)
    save_file(tensors, f"{scratch}/model.safetensors", {"format": "pt"})
    scheme = QuantizationConfig(
        config_groups={"group_0": preset_name_to_scheme("W8A8", ["Linear"])},
        ignore=["lm_head"],
        format="int-quantized",
        quantization_status="compressed",
    )
    config = json.loads((TINY / "config.json").read_text()) | {
        "quantization_config": json.loads(scheme.model_dump_json())
    }
    with open(f"{scratch}/config.json", "w") as file:
        json.dump(config, file)
    folder = TINY if IS_CONTROL else scratch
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
