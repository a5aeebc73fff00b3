# A host over its write budget evicts beside empty hosts (open)

**How it shows.** One of three hosts took 96 MiB in 12 s, with 64 MiB of memory and a budget of 100 kB/s. 7 of 24 sessions lost blocks, and the other two hosts stayed empty.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A host in debt to its budget [pauses migration](../spending-wear.md).

**Test.** `known_issues/write-debt-evicts-beside-room.py`, which is expected to fail. Without any drives, the sessions move and none is lost. No fix was tried.
