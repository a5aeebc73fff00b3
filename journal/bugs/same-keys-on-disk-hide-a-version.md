# Sessions on disk with the same keys hide a version (open)

**How it shows.** Eight sessions with the same keys and other bytes were only on the drives. Searches by `versions` found four of them, and reads by name found all.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A search [tries only a few such sessions](sessions-on-disk-hide-each-other.md).

**Fix.** With [one index](../sparse-index.md), a search that the first sessions have failed tries up to 256 more.

**Test.** The story `each_of_many_sessions_on_the_drives_with_the_same_keys_is_found_by_its_versions`.
