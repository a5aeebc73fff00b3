# A drive that is being opened stalls all writes (open)

**How it shows.** One of five hosts is restarted, and each read of its drive takes 2 s. Of 510 sessions that three other hosts append meanwhile, 182 are missed.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Health::is_unable` is false for a holder that is opening. That keeps each write waiting, the writer waits up to 10 s for all holders, and a node has only four batches under way.

**Test.** `known_issues/opening-drive-stalls-all-writes.py`, which is expected to fail. If that host stays down, nothing is lost. No fix was tried.
