# An early miss made ranks mix versions

**How it showed.** Blocks arrived between two ranks' searches. In the next request their engine saved those keys, and they got different versions.

**Found by.** An independent tester (a model).

**Cause.** Only hits were counted, so the ranks seemed even in the middle of a request.

**Fix.** [Bindings](../one-version-for-all-ranks.md) keep a version whatever the counts say while it can be had, and count misses too.

**Test.** `an_early_miss_and_a_save_mix_no_versions` in `crates/simcluster/tests/stories/rank_outcomes.rs`, and the model in `ranks::bindings`.

**Cost.** A table entry for each key that a rank misses alone.
