# A hybrid's session in vLLM computed everything again, without any fault

**How it showed.** A session that had begun with another's prompt missed once that one was freed. With drives, a session also missed if another request had stored blocks beyond its state.

**Found by.** An independent tester (a model).

**Cause.** A checkpoint that was loaded counted as saved, although it was another session's. And a state was looked for only after the last block that was found.

**Fix.** A session saves the checkpoint at its prompt's end even if it has loaded it, and looks for a state after each block.

**Test.** The end of `test_a_hybrids_latest_checkpoint_is_its_sessions_state_and_is_not_put`.

**Cost.** A session that repeats its prompt stores that checkpoint again. Its search makes two calls for each block that it goes back, instead of one.
