# A fragment on a bad sector counts as present (open)

**How it shows.** One sector of a fragment gave EIO, and a read went around it. 25 s later `explain session` said that all four blocks would outlast a host. None did.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** An error erases nothing, and the probes that follow it read other records, which succeed.

**Test.** `known_issues/bad-sector-counts-as-present.py`, which is expected to fail. A sector that can be read and has wrong bytes is made up for. No fix was tried.
