# A hybrid's checkpoint was computed past its own `forward`

**How it showed.** A hybrid whose own `forward` changes its inputs gave wrong tokens even on a cold cache, and saved those blocks.

**Found by.** An independent tester (a model).

**Cause.** `restore` computed the prompt with `base_model`, to save the logits.

**Fix.** It calls the model that `generate` calls, for one token's logits if `forward` names `logits_to_keep`. A compiled `forward` runs uncompiled for that, so that it uses up none of its graphs.

**Test.** `test_a_hybrids_checkpoint_is_computed_by_its_own_forward` and `test_a_hybrids_checkpoint_takes_no_graph_of_a_compiled_forward`.

**Cost.** The logits of one token, or of all where `generate` computes all too. Threads take the checkpoints of compiled models one at a time.

**Wrong guesses.** None.
