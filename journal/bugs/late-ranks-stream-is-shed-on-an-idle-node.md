# A late rank's stream ended early on an idle node

**How it showed.** One rank streamed 11 blocks, from a put and two sessions. The next got 4, marked `shed`.

**Found by.** An independent tester (a model).

**Cause.** Its first batch agreed, so nothing asked for the first rank's versions. The next batch had others, and was cut.

**Fix.** If the first batch ends before a block that a rank ahead has had, the stream searches for that rank's versions. One that began before the other rank had the block can still be cut.

**Test.** `a_late_ranks_stream_follows_the_first_through_several_sessions` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** Such a stream comes in one batch.
