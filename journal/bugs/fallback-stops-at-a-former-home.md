# A turn that had fallen back stopped at a former home

**How it showed.** A session was opened on a second host and grew, and its shard stalled at once. A turn on the first host found 2 of 5 blocks, in 26 of 72 tries.

**Found by.** An independent tester of the earlier fix for a backup that is behind.

**Cause.** Any copy counted as the home's answer, after which no further member was waited for. A former home usually keeps one.

**Fix.** Only a copy that takes itself for the home counts. A member of the shard's group does not go by its own, since it may have missed both the entry and the notice.

**Test.** `a_turn_that_fell_back_looks_beyond_a_former_home_that_has_kept_its_copy`.

**Cost.** A field in that answer. On such a member, a turn that has fallen back at its own home waits up to 250 ms for those that are silent.
