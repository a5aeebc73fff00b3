# vLLM went on sharing after a trainer had changed its weights

**How it showed.** A trainer wrote to the model in its own process, or through a worker extension with LMCache as the connector. An engine that nobody had touched then gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** The weights were examined only after a reset, a resume or a call to the workers, and only for our own connector.

**Fix.** One `Follower` serves both connectors. It also has the ranks take a cheap look (`fingerprints.Watch`) between steps: before each where the engine is in its caller's process, and otherwise for new requests and at intervals.

**Test.** `test_a_trainer_resets_sleeps_and_gets_the_tokens_of_its_new_weights` writes a row and one number through `.data`. Also `test_a_change_that_comes_with_no_call_at_all_is_seen_before_the_next_request` and `test_weights_that_a_trainer_s_own_call_has_changed_get_no_object_of_the_earlier_ones`.

**Cost.** An idle server's request waits for one look. A busy server spends about 2% of its time on them. An engine in its caller's process looks before every step. None of this was measured on a GPU.

**Left.** A thread or another process that writes while a server steps is seen late: `known_issues/vllm-misses-a-write-between-looks.py`. For patched classes and kernels, see [patched-code-goes-on-sharing](patched-code-goes-on-sharing.md).

No look can see a write that is undone within one step. Only the device's own protection of memory could, and it would end a trainer that writes on purpose. For a write of a few numbers, see [sparse-write-escapes-a-look](sparse-write-escapes-a-look.md).

**Since.** [A label](../following-vllm.md#which-model-this-is) has replaced this guess, and the script of the known issue has become a passing test.
