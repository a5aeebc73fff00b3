"""A vLLM with a vision tower that has switched misses the blocks of a replica with `--language-model-only`.

A witness vouches for all of a rank's tensors at once, and that replica lacks the tower's.
"""

# Seconds: 150
# Needs: engines

import tempfile
from pathlib import Path

from harness.process import running
from harness.vllm_server import Vllm, connector
from safetensors.torch import load_file, save_file
from scene import exit_with
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from test_vllm_pictures import save_llava


def main():
    with tempfile.TemporaryDirectory() as scratch, cluster_of(2) as cluster:
        save_llava(folder := Path(scratch))
        client, file = cluster.connect(0), folder / "model.safetensors"
        client.publish("llava", "1", folder, timeout=120)
        save_file({name: it * 1.5 for name, it in load_file(file).items()}, file, {"format": "pt"})
        client.publish("llava", "2", folder, timeout=120)
        old, new = (checkout(client, "llava", version) for version in "12")
        flags = ["--load-format", "tensorkeel", *connector()]
        text_only = [*flags, "--language-model-only"]
        engines = Vllm(old, cluster.socket(0), flags), Vllm(new, cluster.socket(1), text_only)
        with running(*engines) as (switched, replica):
            switched.switch_to(new)
            expected = replica.generate(tokens := prompt("witness"), tokens=6)
            replica.forget()
            answer = switched.generate(tokens, tokens=6)
            assert answer.tokens == expected.tokens
            assert "Restart it" not in switched.log
    print(f"{answer.cached_tokens} of 640 tokens were cached")
    return int(answer.cached_tokens != 640)


if __name__ == "__main__":
    exit_with(main)
