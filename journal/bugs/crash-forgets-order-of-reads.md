# A crash forgets a node's latest reads (open)

**How it shows.** A prompt was read from a transient host's memory, and that host was killed. Full drives then evicted it, and kept 29 of 40 sessions that had been idle for longer. A kill 45 s after the read did the same.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Reads from memory are [reported in rounds of 30 s](reads-from-memory-renew-nothing.md), and a round leaves new ones to the next.

**Test.** `known_issues/crash-forgets-order-of-reads.py`, which is expected to fail. If the host is killed 90 s after the read, the prompt stays. No fix was tried.
