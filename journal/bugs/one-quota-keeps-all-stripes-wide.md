# One quota keeps all stripes wide (open)

**How it shows.** Four hosts have drives that are 3% full, and a namespace has used most of its 1 MiB. A second death, 15 times `repair_after` after the first, costs sessions that have no quota.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Holder::report` gives the greater of the drives' fill and that of the fullest quota. The planner [narrows a group](stripes-stay-wide.md) only if all its holders are under half full.

**Test.** `known_issues/one-quota-keeps-all-stripes-wide.py`, which is expected to fail. Without the quota nothing is lost. No fix was tried.
