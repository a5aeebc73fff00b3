# `save` stored blocks that depended on the model's state

**How it showed.** Other sessions generated wrong tokens after a turn in training mode with dropout, with `is_causal=False`, by a trained copy of the model, or continued by the base model after a crop. Models that attend both ways shared prefixes. A restored cache was used under another adapter. After a picture, Qwen2-VL shifted the positions of the next conversation that had a restored cache.

**Found by.** Not recorded.

**Cause.** [The hooks](transformers-save-stores-misplaced-blocks.md) looked at a call's arguments, took every false one for absent, and did not ask whose call it was.

**Fix.** They also check the model, its adapters with PEFT's `adapter_names`, its dropout, autocast and `rope_deltas`, which `restore` clears. A hook on the base model notes a crop.

**Test.** The last four of `engines/tests/test_transformers_inputs.py`. PEFT is not installed, so its layer and its hook are stand-ins.

**Cost.** Such turns are not saved. To generate under autocast, make `Sessions` and restore under it too. Namespaces change once.
