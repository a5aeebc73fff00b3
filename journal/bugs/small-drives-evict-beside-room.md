# Small drives evict beside large ones with room (open)

**How it shows.** Two hosts had 320 MiB and six had 32 MiB, with two copies of each chunk. One of 112 sessions was written and then evicted, while the large drives were 48% full.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Probably that [a planner stops looking](small-holder-evicts-beside-room.md) once it has enough hosts of the largest size that it has seen. That was not traced in this run.

**Test.** `known_issues/small-drives-evict-beside-room.py`, which is expected to fail. With the same space spread evenly, none is evicted. No fix was tried.
