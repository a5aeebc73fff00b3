# `load` lost tied parameters that were offloaded to disk

**How it showed.** A model with tied embeddings was loaded with a `device_map` that put them on disk. Its first call raised `KeyError: 'lm_head.weight'`. From its folder it runs.

**Found by.** An independent tester, who compared `load` with `from_pretrained` for six kinds of model under twelve sets of options. Ten of the 72 pairs failed, all in this way.

**Cause.** transformers lists where each offloaded parameter lies. It adds the tied ones only if it offloads to the checkpoint's own files, and ours are [hollow](transformers-load-drops-generation-settings.md).

**Fix.** The loader adds them to that list. All 72 pairs now give the same logits.

**Test.** `test_tied_parameters_can_be_offloaded_to_disk`.

**What stays different.** Offloading needs an `offload_folder`, since there are no shards on disk to go on reading. Without one, transformers raises a `ValueError` that says so.
