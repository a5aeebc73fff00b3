# An engine in a time namespace without `/proc` can make no call (open)

**How it shows.** With its monotonic clock 100 s behind and `/proc` hidden, an engine's first call was `Unavailable`: it "expired before the node could start it".

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Deadlines travel as times of the machine's clock, and [the offset comes from `/proc`](engine-in-time-namespace.md).

**Test.** `known_issues/time-namespace-without-proc.py`, which is expected to fail. With `/proc`, the same engine appends. No fix was tried.
