"""SGLang ends if it is switched to a version that lacks a weight, after its own version has been deleted.

The lack shows only once the other weights are overwritten, and SGLang has nothing to go back to.
"""

# Seconds: 100
# Needs: engines

from contextlib import suppress

from harness.models import TINY
from harness.process import running
from harness.sglang_server import Sglang
from safetensors.torch import load_file
from scene import exit_with
from support import cluster_of, prompt
from tensorkeel.engines.checkout import checkout


def main():
    tensors = load_file(TINY / "model.safetensors") | {"config.json": (TINY / "config.json").read_bytes()}
    del tensors["model.norm.weight"]
    with cluster_of(2) as cluster:
        client = cluster.connect(0)
        for version, source in (("1", TINY), ("2", tensors)):
            client.publish("partial", version, source, timeout=120)
        old, new = (checkout(client, "partial", version) for version in "12")
        with running(Sglang(old, cluster.socket(0), flags=["--admin-api-key", "key"])) as (engine,):
            client.delete_version("partial", "1")
            with suppress(OSError):
                engine.open(
                    "/update_weights_from_disk", {"model_path": str(new)}, {"Authorization": "Bearer key"}
                )
            try:
                engine.generate(prompt("next"), 1)
            except OSError as error:
                print(f"the next request failed with {error!r}")
                return 1
    return 0


if __name__ == "__main__":
    exit_with(main)
