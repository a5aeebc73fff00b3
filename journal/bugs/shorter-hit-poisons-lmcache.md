# A hit of ours that was shorter than LMCache's had it store pages that were not computed

**How it showed.** Both connectors were children of a `MultiConnector`, ours first. We had 256 tokens of a prompt and LMCache 1,024. That request was right, and every later one that took the prompt from LMCache got wrong tokens, 6 of 6 times. It took no fault.

**Found by.** An independent tester of the clients.

**Cause.** `MultiConnector` takes the first hit. LMCache loaded nothing, but still counted its own hit as computed. When a step ended in the last page of one of its chunks, it stored that chunk.

**Fix.** The plugin clears LMCache's hit once it has decided to load nothing and has unlocked it.

**Test.** `test_a_hit_that_another_connector_s_displaces_does_not_count_as_computed`.

**Cost.** None. What LMCache has stored wrongly before stays until it is evicted, so clear it if both connectors have run together.
