"""Two SGLangs that serve a LoRA adapter accept a version that lacks a k_proj, join its namespace, and
exchange wrong pages.

They come from different earlier versions, so each keeps another k_proj. A base-model request then gets other
tokens from the shared cache than that engine computes.

Cause: provenance.py's `_DISPENSABLE` excuses every missing `.weight`, trusting `filling`. But after the first
load LoRA wraps qkv_proj, the wrapper has no `output_partition_sizes`, and `known & starts.keys()` silently
drops the K, V and up parts.

In the control the version is whole.
"""

# Seconds: 90
# Needs: engines

import os
import tempfile
from pathlib import Path
from urllib.error import HTTPError

from harness.models import TINY, TINY_RETRAINED
from harness.process import running
from harness.sglang_server import Sglang
from safetensors.torch import load_file
from scene import IS_CONTROL, exit_with
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout
from test_sglang_lora import train


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"
        return show(scratch)


def show(scratch):

    (adapter := Path(scratch) / "adapter").mkdir()
    train(adapter, 1)
    tensors = {name: it * 1.1 for name, it in load_file(TINY / "model.safetensors").items()}
    if not IS_CONTROL:
        del tensors["model.layers.1.self_attn.k_proj.weight"]
    with cluster_of(2) as cluster:
        client, tokens = cluster.connect(0), prompt("partial")
        for version, source in enumerate(
            (TINY, TINY_RETRAINED, tensors | {"config.json": (TINY / "config.json").read_bytes()})
        ):
            client.publish("policy", str(version), source, timeout=100)
        *olds, new = (checkout(client, "policy", it) for it in "012")
        flags = [
            "--admin-api-key",
            "k",
            "--enable-lora",
            "--lora-backend",
            "torch_native",
            "--lora-paths",
            f"tuned={adapter}",
        ]
        flags += ["--lora-target-modules", "q_proj", "k_proj", "v_proj", "o_proj"]
        with running(*(Sglang(it, cluster.socket(host), flags=flags) for host, it in enumerate(olds))) as (
            first,
            second,
        ):

            def post(engine, path, **body):
                return engine.open(path, body, {"Authorization": "Bearer k"}).read()

            try:
                print([post(it, "/update_weights_from_disk", model_path=str(new)) for it in (first, second)])
            except HTTPError as error:
                print(why := error.read())
                return 0 if b"tensorkeel cannot load" in why and not IS_CONTROL else 2
            first.generate(tokens, 6)
            post(first, "/flush_cache?timeout=60")
            shared, own = second.generate(tokens, 6), second.generate(tokens, 6, cache_salt="cold")
            print(f"(tokens, cached) with the shared cache: {shared}, without: {own}")
            return int(shared[0] != own[0])


if __name__ == "__main__":
    exit_with(main)
