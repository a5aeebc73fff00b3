# A move to a host at its quota evicted an only copy

**How it showed.** A move or a prefetch to such a host succeeded, and left 4 of 12 blocks of another session, which the drives had evicted earlier.

**Found by.** An independent tester of the core.

**Cause.** Only a full memory [asked the drives](only-copy-taken-for-on-disk.md) about its victims. A quota did not. It also evicted only copies for the fetch of a turn that had gone.

**Fix.** A quota awaits the same audit, of its own victims. A move is refused at its start if the quota cannot hold it.

**Test.** `a_move_to_a_host_at_its_quota_evicts_nothing_that_the_drives_have_evicted` and `a_quota_evicts_no_only_copy_for_a_turn_that_has_gone`.

**Cost.** A move, a prefetch or a standby at a quota waits for a search, as in a full memory.
