# Different LoRA adapters with one name shared blocks

**How it showed.** An adapter that had been trained further, or was applied to other modules, got the blocks of the first.

**Found by.** The independent audit of the engines' adapters.

**Cause.** vLLM's keys know an adapter by name and path.

**First fix.** Requests with an adapter neither loaded nor saved. Keys by the files' present contents would be wrong: vLLM reads an adapter lazily, again after an eviction or in place, and keeps its own old blocks meanwhile.

**Fix.** Each worker now stamps the files before and after every load (`vllm/loras.py`). Keys begin with their digest for as long as all loads under a name and path have read the same files, and those are still there.

**Test.** `test_vllm_identity.py::test_an_adapter_that_was_trained_further_meets_no_block_of_its_old_self`.

**Cost.** An adapter that is replaced under its name has only vLLM's own cache until the engine restarts.
