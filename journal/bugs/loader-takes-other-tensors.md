# The loaders took tensors from a subfolder or a stale shard

**How it showed.** A folder with `checkpoint-500/`, or with a shard that its index does not name, loaded as the older model, in vLLM and in transformers.

**Found by.** The independent audit of the engines' adapters.

**Cause.** Both took the union of all `.safetensors` at any depth, in which the first by name counts.

**Fix.** Each chooses shards as its engine does, honouring the index, `subfolder` and `variant`, and opens only those. Two that differ in a tensor are refused.

**Test.** `engines/tests/test_loaders.py`.

**Cost.** `transformers.load` refuses shards under names that `from_pretrained` would not find either.
