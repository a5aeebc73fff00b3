# Different LoRA adapters with one name shared blocks

**How it showed.** An adapter that had been trained further, or was applied to other modules, got the blocks of the first.

**Found by.** The independent audit of the engines' adapters.

**Cause.** vLLM's keys know an adapter by name and path.

**Fix.** Requests with an adapter neither load nor save. Keys by contents were rejected: vLLM reads an adapter lazily, again after an eviction or in place, and keeps its own old blocks meanwhile.

**Test.** `test_vllm_identity.py::test_an_adapter_that_was_trained_further_meets_no_block_of_its_old_self`.

**Cost.** Requests with an adapter have only vLLM's own cache.
