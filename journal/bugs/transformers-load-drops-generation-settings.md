# `load` gave another model than its folder does

**How it showed.** An older folder keeps beams and penalties in `config.json`. The loaded model lacked them, and generated other tokens. Options that change the configuration, such as `rope_parameters`, raised `TypeError`.

**Found by.** A search for what users of other systems have met.

**Cause.** `from_pretrained` takes a folder or tensors, and not both. `load` gave it tensors, and imitated what it does with a folder. Earlier bugs were gaps in the same imitation.
Reading found more: the dtype in a sharded model's index was ignored, a model could not read files of its own such as Qwen2.5-Omni's speakers, and torchao got no metadata.

**Options.**

| | |
|---|---|
| Imitate these too | Only public calls, but the next gap is silent again |
| Write the shards to disk | Exact, and a second copy of the model |
| A folder with sparse shards, and the tensors handed in | Whatever reads a shard by itself gets zeros, silently |
| **A folder with hollow shards, and the tensors handed in** | It wraps one private method. Hollow shards have their tensors' names and dtypes with a size of 0, so any other reader fails |

**Fix.** The last (`transformers_loader.py`). transformers now chooses the shards, the dtype and the settings, and our copies of those rules are gone.
A folder that names no class, or one that does not fit its type, loads as `AutoModelForCausalLM` would have it.

**A wrong guess.** That transformers takes every index that we took. It needs `metadata` there, as three older tests showed, so the hollow folder's index is given one.

**Test.** `test_loaders.py` compares class, dtype, both configurations and logits with those from the folder. torchao and Qwen2.5-Omni themselves were not run.

**An independent attempt.** Llama, Mixtral, LLaVA, T5, GPT-2 and an encoder with a decoder were each loaded under twelve sets of options: device maps, offloading, variants, subfolders and others.
That found [one bug](transformers-load-loses-offloaded-ties.md).
