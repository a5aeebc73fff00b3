# A fragment on a bad sector counts as present (open)

**How it shows.** One sector of a fragment gave EIO, and a read went around it. 25 s later `explain session` said that all four blocks would outlast a host. None did.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** An error erases nothing, and the probes that follow it read other records, which succeed.

**Test.** `known_issues/bad-sector-counts-as-present.py`, which is expected to fail. A sector that can be read and has wrong bytes is made up for.

**Attempt.** 2adea745 counted a fragment as lost once two reads of it had failed, and had it made again. It was taken back, since an independent tester (a model) showed worse losses after errors that pass.
The mark was never lifted, so a later drain erased intact fragments unread, and lost 10 of 60 sessions. And the old record was removed before a write that the drive's backoff then refused.
A fix must read again before it trusts the mark, and write the new record first.
