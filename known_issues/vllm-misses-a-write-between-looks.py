"""A weight is written after one of vLLM's looks, and put back before the next. Others then give wrong tokens.

A model is looked at between steps, and on a busy server up to two seconds apart. What it computes after an
unannounced write and before the next look is shared. The extension here stands for a thread with that timing.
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
    def write_during_steps(self):
        step, weight = (
            self.model_runner.execute_model,
            self.get_model().model.layers[0].input_layernorm.weight,
        )

        def disturbed(*arguments, **options):
            weight.data.neg_()
            outcome = step(*arguments, **options)
            weight.data.neg_()
            return outcome

        self.model_runner.execute_model = disturbed


def main():
    own, tokens = Path(__file__).resolve(), prompt("disturbed")
    flags = ["--worker-extension-cls", f"{own.stem}.Extension", *connector()]
    variables = {"PYTHONPATH": f"{os.environ['PYTHONPATH']}:{own.parent}"}
    with cluster_of(2) as cluster:
        engines = (Vllm(TINY, cluster.socket(host), flags, environment=variables) for host in (0, 1))
        with running(*engines) as (changed, untouched):
            changed.open("/collective_rpc", {"method": "write_during_steps"}).close()
            changed.generate(tokens)
            changed.forget()
            right, answer = untouched.generate(tokens, cache_salt="cold"), untouched.generate(tokens)
    print(f"{answer.cached_tokens} tokens were loaded, and gave {answer.tokens[:4]} for {right.tokens[:4]}")
    return int(answer.tokens != right.tokens)


if __name__ == "__main__":
    sys.exit(main())
