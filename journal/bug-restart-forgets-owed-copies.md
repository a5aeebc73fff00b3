# After a restart, a stop did not wait for the copies that had been left out

**How it showed.** One of two hosts wrote while the other was away. The cluster was stopped and started, and the first got SIGTERM. It exited at once, and the other had none of 8 chunks.

**Found by.** An independent tester of earlier fixes.

**Cause.** [The wait](bug-rolling-restart-under-writes.md) depended on what this life had written.

**Fix.** A holder notes the stripes in which it finds whole chunks at its start. A stop waits for a round as long as any is left in which no round has seen a second copy of each.

**Test.** `one_of_two_hosts_still_waits_for_the_other_s_copies_after_its_own_restart`.

**Cost.** On two hosts or racks, a stop soon after a start takes a round of repair, for up to 20 s.

**Still open.** An independent tester of the fix showed that a stop which comes while the drives are being opened does not yet know what it owes: `known_issues/stop-while-drives-open-forgets-copies.py`. It should wait for them. That was not tried.
