# A text-only replica made a sound vLLM ask for a restart

**How it showed.** An engine with a vision tower switched to a version with which a `--language-model-only` replica had started. It logged that its reload was lossy, and shared with nobody.

**Found by.** An independent tester (a model).

**Cause.** Witnesses were of one kind if their pages were, but that flag changes which tensors a rank has.

**Fix.** The kind covers the parameters' names and shapes. Such a replica is now no witness either way, so the engine shares with those that have switched alike. It still misses the replica's blocks: `known_issues/vllm-text-only-replica-is-no-witness.py`.

**Test.** `test_a_rank_without_a_tower_is_no_witness_against_one_that_has_it`.

**Cost.** None.

**Why the miss stays.** The replica could vouch for the language model alone. But one namespace holds the blocks of requests with pictures too, so the switched engine would share what an unchecked tower has computed with engines that start later. A right fix needs a namespace for each, which the picker and KV events do not know.
