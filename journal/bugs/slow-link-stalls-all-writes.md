# A slow link stalls all writes (open)

**How it shows.** One of five hosts has a link of 1 MB/s. The healthy hosts lose 62 to 68 of 800 sessions.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Health::straggler` goes by the time that a holder measures around its drive alone, and no group heeds the degraded mark. The writer waits up to 10 s for all holders.

**Test.** `known_issues/slow-link-stalls-all-writes.py`, which is expected to fail. With the same limit on that host's drive, nothing is lost. No fix was tried.
