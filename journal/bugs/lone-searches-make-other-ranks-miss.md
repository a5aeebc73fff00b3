# One rank's searches made the others miss

**How it showed.** After ten searches of one rank, the engine stored those keys anew. The other rank missed them ten times.

**Found by.** An independent tester (a model).

**Cause.** A lead was kept across a save, and joint rounds never shrank it.

**Fix.** [Bindings](../one-version-for-all-ranks.md) yield to the version that the ranks have stored together, once a rank has missed and the foremost has searched again.

**Test.** `searches_of_one_rank_cost_the_others_one_miss_of_what_they_store_anew` in `crates/simcluster/tests/stories/rank_outcomes.rs`, and the model in `ranks::bindings`.

**Cost.** If another engine has stored them, the misses last for up to 15 s.
