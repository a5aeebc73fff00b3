"""A vLLM that has switched soundly is told to restart and shares nothing, since a text-only replica has
started with that version.

The model has a vision tower, and the replica runs with --language-model-only. The switched engine's tokens
are right.

Cause: a witness's kind (`variations.of_tensors`) leaves out the settings that are harmless for *pages*, but
`language_model_only` and `limit_per_prompt` decide which *tensors* a rank has. `_judge` takes the difference
for a lossy reload.

In the control the replica lacks the flag.
"""

# Seconds: 90
# Needs: engines

import os
import tempfile
import time
from pathlib import Path

from harness.process import running
from harness.vllm_server import Vllm, connector
from safetensors.torch import load_file, save_file
from scene import IS_CONTROL, exit_with
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from test_vllm_pictures import save_llava


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"
        return show(scratch)


def show(scratch):

    save_llava(folder := Path(scratch) / "llava")
    with cluster_of(2) as cluster:
        client, file = cluster.connect(0), folder / "model.safetensors"
        client.publish("llava", "1", folder, timeout=100)
        save_file({name: it * 1.5 for name, it in load_file(file).items()}, file, {"format": "pt"})
        client.publish("llava", "2", folder, timeout=100)
        old, new = (checkout(client, "llava", it) for it in "12")
        flags, text_only = (
            ["--load-format", "tensorkeel", *connector()],
            [] if IS_CONTROL else ["--language-model-only"],
        )
        engines = Vllm(old, cluster.socket(0), flags), Vllm(new, cluster.socket(1), flags + text_only)
        with running(*engines) as (switched, replica):
            switched.switch_to(new)
            time.sleep(6)
            expected = replica.generate(tokens := prompt("witness"), tokens=6)
            replica.forget()
            answer = switched.generate(tokens, tokens=6)
            print(*[it for it in switched.log.splitlines() if "tensorkeel:" in it], sep="\n")
            print(f"cached {answer.cached_tokens}, right tokens: {answer.tokens == expected.tokens}")
            return int(answer.cached_tokens != 640)


if __name__ == "__main__":
    exit_with(main)
