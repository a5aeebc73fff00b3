# A rank that asked again got another version

**How it showed.** Rank 0 held a block that was freed and stored anew. Rank 1 missed it once, and then got the new one.

**Found by.** An independent tester (a model).

**Cause.** The node did not look at what ranks held.

**Fix.** [Bindings](../one-version-for-all-ranks.md) last as long as any view. The case in which that was released stays open, as `lone-search-mixes-a-released-version`.

**Test.** `no_rank_gets_another_version_than_one_holds` in `crates/simcluster/tests/stories/rank_outcomes.rs`, and the model in `ranks::bindings`.

**Cost.** An engine misses a replaced key for as long as it holds the former version.
