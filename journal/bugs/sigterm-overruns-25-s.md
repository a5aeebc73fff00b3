# SIGTERM overruns its 25 s (open)

**How it shows.** A node with 200 MiB of sessions, a cache on disk and a link of 4 MB/s exits up to two seconds later than the 25 s that `docs/policies.md` promises.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** `STOP_TIME` bounds only the handover, and the node's [last steps](hung-disk-prolongs-sigterm.md) come on top.

**Test.** `known_issues/sigterm-overruns-25-s.py`, which is expected to fail. Its control has a tenth of the sessions.
