# vLLM hung under an external launcher

**How it showed.** With two ranks under `external_launcher`, the first request was never answered.

**Found by.** The independent audit of the engines' adapters.

**Cause.** Each rank has a scheduler of its own, which waited for the answers of all ranks and heard one.

**Fix.** The connector refuses it at the start. Counting one answer would let the ranks' schedulers diverge.

**Test.** `test_vllm_waits.py::test_ranks_that_each_have_a_scheduler_are_refused`.

**Cost.** Such engines cannot use the connector.
