# One quota keeps all stripes wide (open)

**How it shows.** Four hosts have drives that are 3% full, and a namespace has used most of its 1 MiB. A second death, 15 times `repair_after` after the first, costs sessions that have no quota.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Holder::report` gives the greater of the drives' fill and that of the fullest quota. The planner [narrows a group](stripes-stay-wide.md) only if all its holders are under half full.

**Test.** `known_issues/one-quota-keeps-all-stripes-wide.py`, which is expected to fail. Without the quota nothing is lost.

**Why the planner does not just ignore quotas.** By reading: a chunk that has lost its parity is cut anew as a repair, which evicts within its quota. A namespace at its quota would lose sessions at each absence,
as full drives did in the fix that was taken back. The reconciler would have to leave such a namespace's chunks wide in a narrow group, except for a drain. That was not tried.
