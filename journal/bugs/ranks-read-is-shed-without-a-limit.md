# A rank's read is shed without a limit

**How it showed.** Nine reads of contested sessions by ranks were marked `shed`, with no fetch limit and no overload.

**Found by.** The outside checker.

**Cause.** The [rule that keeps ranks to one version](../one-version-for-all-ranks.md) marks its misses as shed. The miss is right, and its mark is not.

**Fix.** They are plain misses. Searches by keys had the same mark, which also kept an adapter's late rank from joining the others' put.

**Test.** `what_a_rank_must_miss_is_not_shed` in `crates/simcluster/tests/stories/rank_versions.rs`.

**Cost.** A turn may search once more, in other sessions.
