# After a restart, a stop did not wait for the copies that had been left out

**How it showed.** One of two hosts wrote while the other was away. The cluster was stopped and started, and the first got SIGTERM. It exited at once, and the other had none of 8 chunks.

**Found by.** An independent tester of earlier fixes.

**Cause.** [The wait](rolling-restart-under-writes.md) depended on what this life had written.

**Fix.** A holder notes the stripes in which it finds whole chunks at its start. A stop waits for a round as long as any is left in which no round has seen a second copy of each.

**Test.** `one_of_two_hosts_still_waits_for_the_other_s_copies_after_its_own_restart`.

**Cost.** On two hosts or racks, a stop soon after a start takes a round of repair, for up to 20 s.

**Nor did a stop while the drives were being opened.** An independent tester of the fix showed that such a node did not yet know what it owed. It now first waits for its drives, within the same 20 s.
`one_of_two_hosts_also_waits_for_the_other_s_copies_if_it_is_stopped_while_it_opens_its_drives` shows it. So on any cluster with parity, a stop right after a start takes as long as the drives need to open.
A drive that hangs is not waited for beyond its 5 s.
