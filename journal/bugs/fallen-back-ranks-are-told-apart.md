# Ranks that had fallen back got different answers

**How it showed.** One rank counted its blocks as unsaved while their shard was silent. Its part still waited, so a later rank got versions.

**Found by.** An independent tester (a model).

**Cause.** Each rank decided alone to give up a turn's put.

**Fix.** `ranks::fallbacks` decides that too, once all ranks have come.

**Test.** `ranks_that_have_fallen_back_get_one_answer_to_a_put` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** A rank waits for the others before it gives up.
