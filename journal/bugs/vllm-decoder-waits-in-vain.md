# A vLLM decoder waited for what its prefiller never stores

**How it showed.** Nearly every request waited the whole `timeout`: for a hybrid with MTP, and where only the prefiller had `--prefix-caching-hash-algo`.

**Found by.** An independent tester (a model).

**Cause.** With MTP the prompt's checkpoint is one block earlier than the decoder expected. And the prefiller's answer identified its namespace, but not how it makes keys.

**Fix.** The decoder waits for `Groups.last_checkpoint`. The answer also covers the algorithm and its seed.

**Test.** `test_a_decoder_waits_for_the_checkpoint_that_its_prefiller_stores` and `test_a_decoder_does_not_wait_for_keys_that_are_made_in_another_way`.

**Cost.** None.
