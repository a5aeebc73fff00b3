# A host that has lost its shards gets no relay (open)

**How it shows.** One of eight hosts was cut from all others but one. With a lease of 150 ms, one to three of six reads missed 150 ms later, in three runs of three. With the default lease, one of 36 did.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A reader waits only a tenth of a second for a host that has lost its shards, which [ends before a helper is sought](rejected-link-gets-no-relay.md).

**Test.** `known_issues/deposed-host-gets-no-relay.py`, which is expected to fail. With a lease of 3 s, no read misses. No fix was tried.
