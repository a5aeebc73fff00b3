# Ranks fell back apart

**How it showed.** A shard was silent for one rank's `turn`, and answered the next rank's. One then put and the other appended, and each waited for the other until its timeout.

**Found by.** An independent tester (a model).

**Cause.** Each client decided alone, in an open and in an append.

**Fix.** `ranks::fallbacks` decides. Once a rank has been told to give up, the joint call ends in an error that says so to all, even if it has landed. A put of several ranks now also watches the shard of its key as that is stored.

**Test.** `ranks_fall_back_together` in `crates/simcluster/tests/stories/rank_outcomes.rs`.

**Cost.** A late rank falls back although the shard answers again.
