# Sessions on disk with the same keys hide a version (open)

**How it shows.** Eight sessions with the same keys and other bytes were only on the drives. Searches by `versions` found four of them, and reads by name found all.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A search [tries only a few such sessions](sessions-on-disk-hide-each-other.md).

**Test.** `known_issues/same-keys-on-disk-hide-a-version.py`, which is expected to fail. With two sessions, both are found. No fix was tried.
