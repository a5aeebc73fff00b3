# Ranks' repeat of an append lacked room

**How it showed.** Two ranks appended 12 MiB to a node of 16 MiB, and repeated that call. It got `Full`. Release 0.1.0 promised that such a repeat is not refused for lack of room.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A rank has only a part of each block, and so cannot name a repeat by its version. The ranks took room for a second copy.

**Fix.** After `Full` the ranks ask whether the session has such blocks there. Each then compares its parts with a view of those, and they append the blocks in that view, which needs no room. If any part differs, all get `Full`.

**Test.** `the_repeat_of_several_ranks_needs_no_room`, which failed before.

**Cost.** A refused append of ranks takes one more call. Their repeat still tries for a second copy first, since ranks that differ in what they know of the first call must make the same calls. So it may evict for that.

**Wrong guesses.** None.
