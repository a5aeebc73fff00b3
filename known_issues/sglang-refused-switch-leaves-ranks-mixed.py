"""A pipeline of SGLang is switched to a version that lacks a tensor of its last stage.

It reports success, and serves half of each version.

Stage 1 refuses and rolls back all its layers, and stage 0 keeps the new ones.

Cause: `filling` (engines/sglang_filling.py) raises on each rank by itself, and the caller hears only the
first stage.

In the control each stage lacks a tensor: the switch is refused, and the tokens are as before.
"""

# Seconds: 90
# Needs: engines

import os
import tempfile
import time
from urllib.error import HTTPError

from harness import process
from harness.models import TINY, TINY_RETRAINED
from harness.sglang_server import Sglang
from safetensors.torch import load_file
from scene import IS_CONTROL, exit_with
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"
        return show(scratch)


def show(scratch):
    os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"

    old, new, flags = TINY, TINY_RETRAINED, ["--pp-size", 2]
    gaps = [f"model.layers.{it}.self_attn.k_proj.weight" for it in (3, 0)]
    tensors = load_file(new / "model.safetensors")
    for name in gaps[: 1 + IS_CONTROL]:
        del tensors[name]
    with cluster_of(2) as cluster:
        client, tokens = cluster.connect(0), prompt("mixed", 100)
        client.publish("policy", "1", old, timeout=100)
        client.publish(
            "policy", "2", tensors | {"config.json": (new / "config.json").read_bytes()}, timeout=100
        )
        first, second = (checkout(client, "policy", it) for it in "12")
        with process.running(Sglang(first, cluster.socket(0), flags=[*flags, "--admin-api-key", "k"])) as (
            engine,
        ):
            before = engine.generate(tokens, 6, cache_salt="a")[0]
            time.sleep(5)
            process.TIMEOUT_S, is_refused = 45, False
            try:
                try:
                    body = {"model_path": str(second)}
                    print(
                        engine.open("/update_weights_from_disk", body, {"Authorization": "Bearer k"}).read()
                    )
                except HTTPError as error:
                    print(is_refused := error.read())
                after = engine.generate(tokens, 6, cache_salt="b")[0]
            except OSError as error:
                print(engine.log[-2500:], f"\nthe engine hangs or has ended: {error!r}")
                return 1
            rollbacks = engine.log.count("Rolled back to original weights")
            print(
                f"before {before}, after {after}; refused: "
                f"{bool(is_refused)}; rollbacks in the log: {rollbacks}"
            )
            return int(rollbacks > 0 and after != before)


if __name__ == "__main__":
    exit_with(main)
