"""A worker extension changes a scale inside vLLM's kernels. An untouched engine then gives wrong tokens.

A model's tensors, hooks and layers are watched. Other objects and patched classes are not. And a busy server
looks only now and then, so it shares for up to two seconds after a thread or another process has written to a
tensor, and for longer if that changed only a few numbers within a row.
"""

# Seconds: 90
# Needs: engines

import os
import sys
from pathlib import Path

from harness.models import TINY
from harness.process import running
from harness.vllm_server import Vllm, connector
from support import cluster_of, prompt


class Extension:
    def sharpen_the_attention(self):
        for layer in self.get_model().model.layers:
            layer.self_attn.attn.impl.scale *= 4


def main():
    own, tokens = Path(__file__).resolve(), prompt("sharpened")
    flags = ["--worker-extension-cls", f"{own.stem}.Extension", *connector()]
    variables = {"PYTHONPATH": f"{os.environ['PYTHONPATH']}:{own.parent}"}
    with cluster_of(2) as cluster:
        engines = (Vllm(TINY, cluster.socket(host), flags, environment=variables) for host in (0, 1))
        with running(*engines) as (changed, untouched):
            changed.open("/collective_rpc", {"method": "sharpen_the_attention"}).close()
            changed.generate(tokens)
            changed.forget()
            right, answer = untouched.generate(tokens, cache_salt="cold"), untouched.generate(tokens)
    print(f"{answer.cached_tokens} tokens were loaded, and gave {answer.tokens[:4]} for {right.tokens[:4]}")
    return int(answer.tokens != right.tokens)


if __name__ == "__main__":
    sys.exit(main())
