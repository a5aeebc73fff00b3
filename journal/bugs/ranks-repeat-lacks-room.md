# Ranks' repeat of an append lacks room (open)

**How it shows.** Two ranks appended 12 MiB to a node of 16 MiB, and repeated that call. It got `Full`. Release 0.1.0 promised that such a repeat is not refused for lack of room.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A repeat by several ranks takes room for a second copy of its blocks.

**Test.** `known_issues/ranks-repeat-lacks-room.py`, which is expected to fail. One rank's repeat succeeds. No fix was tried.
