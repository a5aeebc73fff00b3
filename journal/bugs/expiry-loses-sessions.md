# Expiry loses sessions whose drives are intact (open)

**How it shows.** Two of seven hosts were paused for longer than an `expire_after` of 10 s, and resumed. All 10 sessions that had fragments on both had been freed.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Expiry counts as proof of death, and a drive group replaces a silent holder although its fragments cannot be made again. Release 0.1.0 promised that a silent holder counts as having bytes.

**Test.** `known_issues/expiry-loses-sessions.py`, which is expected to fail. With the default `expire_after`, the same pause loses nothing. No fix was tried.
