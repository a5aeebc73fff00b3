"""SGLang no longer starts from the checkout of a complete Falcon-H1, as `save_pretrained` wrote it.

It ends with "no tensor that SGLang knows fills all of model.layers.0.k_norm.weight". No option turns the
check off.

Cause: `_is_needed` in engines/sglang_filling.py demands every `*.weight`. SGLang's falcon_h1.py makes
`q_norm` and `k_norm` in each layer and never uses them, and no checkpoint has them. The control starts from
the folder itself.
"""

# Seconds: 90
# Needs: engines

import os
import sys
import tempfile

from harness.models import MAMBA
from harness.process import Server, free_port, until
from scene import IS_CONTROL, exit_with
from support import cluster_of
from tensorkeel.engines.checkout import checkout


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["XDG_CACHE_HOME"] = f"{scratch}/cache"
        return show(scratch)


def show(scratch):

    with cluster_of(2) as cluster:
        client = cluster.connect(0)
        client.publish("falcon", "1", MAMBA, timeout=100)
        folder, port = MAMBA if IS_CONTROL else checkout(client, "falcon", "1"), free_port()
        flags = "--host 127.0.0.1 --skip-server-warmup --device cpu --attention-backend torch_native"
        flags += " --disable-radix-cache --max-mamba-cache-size 8"
        flags += " --disable-overlap-schedule --max-total-tokens 1024 --max-running-requests 2"
        command = [
            sys.executable,
            "-m",
            "harness.sglang_on_cpu",
            "--model-path",
            folder,
            "--port",
            port,
            *flags.split(),
        ]
        engine = Server(command, port, {"TENSORKEEL_SOCKET": cluster.socket(0)})
        try:
            until(lambda: engine.has_ended() or "fired up" in engine.log)
            log, is_up = engine.log, not engine.has_ended()
        finally:
            engine.stop()
    print(
        *[it[:300] for it in log.splitlines() if "Error" in it or "Load weight end" in it],
        f"it is up: {is_up}",
        sep="\n",
    )
    return 1 if "tensorkeel cannot load" in log else 0 if is_up or "Load weight end" in log else 2


if __name__ == "__main__":
    exit_with(main)
