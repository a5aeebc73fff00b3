# An idle drive fails unnoticed (open)

**How it shows.** Every read and write of one drive gave EIO. After 20 s its node counted no failed drive, and another host's death cost 10 of 10 sessions.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Only an error starts a drive's probes, and nothing scrubs the cache. `docs/disks.md` promises a repair within 5 s of a drive's loss.

**Test.** `known_issues/idle-drive-fails-unnoticed.py`, which is expected to fail. If some sessions are read after the failure, none is lost. No fix was tried.
