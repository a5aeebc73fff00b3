"""A transformers model goes on saving after a function of torch itself has been replaced.

`Sessions` checks hooks, layers and the code of the model's own module, but not what that code calls.
"""

# Seconds: 40
# Needs: engines

from unittest.mock import patch

import torch
from harness.models import TINY
from scene import exit_with
from support import cluster_of, prompt
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.transformers import Sessions
from transformers import AutoModelForCausalLM


def main():
    model, tokens = AutoModelForCausalLM.from_pretrained(TINY), prompt("patched", 100)
    with cluster_of(1) as cluster:
        turn = Sessions(model, Layer(cluster.socket(0), 60)).restore(None, tokens)
        with patch("torch.nn.functional.silu", torch.tanh):
            model(torch.tensor([tokens]), past_key_values=turn.cache)
            is_saved = turn.save(tokens)
    print(f"the patched model's blocks were saved as the plain one's: {is_saved}")
    return int(is_saved)


if __name__ == "__main__":
    exit_with(main)
