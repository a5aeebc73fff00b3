# A repair sent shared files to a different host for each version

**How it showed.** To replace one copy of ten deltas, the survivor sent their root to about seven hosts.

**Found by.** An independent tester (a model).

**Cause.** The choice of the newcomer was seeded with the upload's id.

**Fix.** The seed is made of the holders alone, for repairs and for stops.

**Test.** `files_that_versions_share_are_copied_to_one_newcomer`.

**Cost.** All that one pair held goes to one host, while that has room.
