# A switch that failed before any tensor was read ended vLLM

**How it showed.** With its node down, or the version deleted, the switch failed. The engine passed its health check, and ended at its next request.

**Found by.** An independent tester (a model).

**Cause.** Our loader was a generator, so it first asked the node after vLLM had emptied the model. [SGLang had the same bug](sglang-dies-after-a-switch-without-its-node.md).

**Fix.** In a reload all shards are opened and mapped first, and the ranks fail together (`vllm/refusals.py`).

**Test.** `test_an_engine_serves_and_shares_on_after_a_switch_that_cannot_be_made`, with one rank and two.

**Cost.** A switch no longer loads while it fetches, and takes one exchange among the ranks.

**Wrong guesses.** That every rank may raise. vLLM reads their answers only up to the first failure, so `/resume` then got the second rank's.
