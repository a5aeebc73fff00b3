# `save` stored misplaced blocks under right keys

**How it showed.** After a turn with assisted generation, `prefill_chunk_size`, `use_cache=False` or a mask, other sessions generated wrong tokens.

**Found by.** The independent audit of the engines' adapters.

**Cause.** `save` assumed that position i of the cache came from token i alone. Those options feed the prompt again on top of the cache, or hide part of it.

**Fix.** Hooks on the model record the tokens of each call that has plain positions, no hiding mask and no other input. `save` stores only what agrees with that record. A call that begins again at position 0 empties the cache first, so its own answer is right too. One that would have computed the restored part otherwise raises. PEFT's active adapters are in the namespace, and checked at each call.

**Test.** `engines/tests/test_transformers_inputs.py`. PEFT is not installed, so its layer is a stand-in.

**Cost.** Each call reads its token ids and positions, which on a GPU is a synchronisation. Calls that bypass the model's `__call__` are not saved.
