"""Two models with a folder's own code share blocks although a plain tensor on them differs.

For a class that came with `trust_remote_code`, `transformers_changes.modules_of` takes the source, the
numbers and the strings, so a steering vector is not seen. The second model is answered from the first one's
cache. With `--on-the-class` the class is the caller's, and a string is set on it, where `vars(module)` does
not look. The control chooses a mode by a string on the model.
"""

# Seconds: 40
# Needs: engines

import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

from scene import IS_CONTROL, exit_with

CODE = """
from transformers import LlamaForCausalLM

class Steered(LlamaForCausalLM):
    mode, vector = "plain", 0

    def forward(self, input_ids=None, attention_mask=None, position_ids=None, inputs_embeds=None, **options):
        embeddings = self.get_input_embeddings()(input_ids) + self.vector
        embeddings = -embeddings if self.mode in ("negated", 1) else embeddings
        return super().forward(None, attention_mask, position_ids, inputs_embeds=embeddings, **options)
"""


def show(folder):
    import torch
    from harness.models import TINY
    from support import cluster_of, prompt
    from tensorkeel.engines.layer import Layer
    from tensorkeel.engines.transformers import Sessions
    from transformers import AutoModelForCausalLM

    def generate(model, cache):
        return model.generate(torch.tensor([tokens]), past_key_values=cache, max_new_tokens=8)[0].tolist()

    def load(index):
        if "--on-the-class" in sys.argv:
            kind = __import__("steered").Steered
            kind.mode = ("plain", "negated")[index]
            return kind.from_pretrained(folder)
        model = AutoModelForCausalLM.from_pretrained(folder, trust_remote_code=True)
        if IS_CONTROL:
            model.mode = ("plain", "negated")[index]
        else:
            model.vector = torch.linspace(-index, index, 128)
        return model

    torch.set_num_threads(1)
    shutil.copytree(TINY, folder, ignore=shutil.ignore_patterns("config.json"))
    config = json.loads((TINY / "config.json").read_text())
    config["auto_map"] = {"AutoModelForCausalLM": "steered.Steered"}
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "steered.py").write_text(CODE)
    sys.path.append(str(folder))
    tokens, is_wrong = prompt("modes", 200), False
    with cluster_of(1) as cluster:
        for model in map(load, range(2)):
            turn = Sessions(model, Layer(cluster.socket(0))).restore(None, tokens)
            answer, right = generate(model, turn.cache), generate(model, None)
            print(f"{turn.cached_tokens} cached, saved: {turn.save(answer)}, {answer[-4:]} for {right[-4:]}")
            is_wrong |= answer != right
    return int(is_wrong)


def main():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["HF_MODULES_CACHE"] = f"{scratch}/modules"  # It is read when transformers is imported.
        return show(Path(scratch) / "model")


if __name__ == "__main__":
    exit_with(main)
