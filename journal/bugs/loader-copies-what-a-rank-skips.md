# Every rank copied the whole model

**How it showed.** One rank of eight took 0.63 to 0.76 s for its part of 1 GiB, and 0.007 to 0.013 s with vLLM's own loader from the page cache.

**Found by.** A review against vLLM's source.

**Cause.** The loader cloned each tensor, since some models change or keep what they are given, and the node's memory is read-only.

**Fix.** Each shard is mapped once more, copy-on-write, as safetensors maps a file (`memory::private`, `engines.tensors`).
The loader also skips the experts and shards that vLLM's own skips, and gives the tensors in its order.

Pages that a model has not written are still the node's, so a tensor that it keeps would pin the whole model. At the end of a load, the tensors that are still alive are therefore copied where they are.
Writing to each of their pages would do that. But the mapping would still refer to the arena's file, and so keep a dead node's memory. So anonymous memory with those bytes is moved over the mapping.
A mapping for each tensor would need no list of what is kept, but a large mixture of experts has more tensors than `vm.max_map_count` allows.

A first version also detached shards that were still being read, which would have given zeros to a second load in the same process. Now only a thread's finished shards are.

**Figures.** `engines/run engines/load_weights.py`, as our time over vLLM's. Each is the median of 15, on 32 cores that other work had overloaded twice over.

| 1 GiB as | three runs |
|---|---|
| 32 tensors, a rank's rows | 1.33, 1.16, 1.13 |
| 32 tensors, its columns | 1.42, 1.16, 1.10 |
| 512 tensors, its rows | 1.11, 0.62, 0.73 |
| 512 tensors, its columns | 0.97, 0.70, 0.72 |

In the first run vLLM's own times were doubled too. A profile puts what is left in connecting and opening the version, which take milliseconds and do not grow with the model.
The chosen shards used to be opened a second time. With that, the first row was 1.28 on a quieter machine.

**SGLang** gets the same tensors. Its load formats are a closed enumeration, and its ModelOpt loader is chosen whatever the format. So a hook on its default loader recognises a checkout, and there is no flag.
SGLang's own code chooses the shards, in a temporary folder of hollow files.

**Tests.** The last five of `engines/tests/test_loaders.py`, `test_sglang_loader.py`, and those of `memory::private`.

**What stays.** A tensor that is kept from a reload, and not from the first load, pins its model until it is dropped. transformers' `load` still clones, since it keeps every tensor.
