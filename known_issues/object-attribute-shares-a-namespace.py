"""Two transformers models that differ only within an object on a class of one's own share their blocks.

`transformers_changes._attributes` covers numbers, strings, arrays, functions and collections of them. Any
other object is left out, so the second model is answered from the first one's cache.
The control puts the function on the model itself.
"""

# Seconds: 40
# Needs: engines

from types import SimpleNamespace

import torch
from harness.models import TINY
from scene import IS_CONTROL, exit_with
from support import cluster_of, prompt
from tensorkeel.engines.layer import Layer
from tensorkeel.engines.transformers import Sessions
from transformers import LlamaForCausalLM


class Steered(LlamaForCausalLM):
    def forward(self, input_ids=None, attention_mask=None, position_ids=None, inputs_embeds=None, **options):
        steer = self.steer if IS_CONTROL else self.steer.by
        embeddings = steer(self.get_input_embeddings()(input_ids))
        return super().forward(None, attention_mask, position_ids, inputs_embeds=embeddings, **options)


def main():
    torch.set_num_threads(1)
    tokens, is_wrong = prompt("functions", 200), False

    def generate(model, cache):
        return model.generate(torch.tensor([tokens]), past_key_values=cache, max_new_tokens=8)[0].tolist()

    with cluster_of(1) as cluster:
        for name in ("abs", "neg"):
            model = Steered.from_pretrained(TINY)
            model.steer = getattr(torch, name) if IS_CONTROL else SimpleNamespace(by=getattr(torch, name))
            turn = Sessions(model, Layer(cluster.socket(0))).restore(None, tokens)
            answer, right = generate(model, turn.cache), generate(model, None)
            print(f"{turn.cached_tokens} cached, saved: {turn.save(answer)}, {answer[-8:]} for {right[-8:]}")
            is_wrong |= answer != right
    return int(is_wrong)


if __name__ == "__main__":
    exit_with(main)
