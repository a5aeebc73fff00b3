"""Importing `tensorkeel.engines.transformers` breaks `model.load_adapter()` for every model in the process.

`from_pretrained` of an adapter's folder fails too. Both raise `TypeError: _load_pretrained_model() missing 2
required positional arguments: 'state' and 'files'`. No node is needed, and nothing of tensorkeel is called.

Cause: engines/transformers_loader.py replaces `PreTrainedModel._load_pretrained_model` when it is imported,
by a wrapper with other names for its parameters. transformers' PEFT integration passes them by keyword.

In the control the import is left out.
"""

# Seconds: 15
# Needs: engines peft

import sys
import tempfile

from scene import exit_with


def main():
    if "--control" not in sys.argv:
        import tensorkeel.engines.transformers  # noqa: F401
    from harness.models import TINY
    from peft import LoraConfig, get_peft_model
    from transformers import AutoModelForCausalLM as Model

    failed = 0
    with tempfile.TemporaryDirectory() as folder:
        get_peft_model(
            Model.from_pretrained(str(TINY)), LoraConfig(target_modules=["v_proj"])
        ).save_pretrained(folder)
        for load in (Model.from_pretrained(TINY).load_adapter, Model.from_pretrained):
            try:
                load(folder)
                print(f"{load.__name__} works")
            except TypeError as error:
                print(f"{load.__name__}: {error!r}")
                failed = 1
    return failed


if __name__ == "__main__":
    exit_with(main)
