# Parts of repairs filled every disk

**How it showed.** A version of four placement groups lost a holder. Six hosts had room for one group each. After 90 s all six were full of parts, and the version had one copy.
A repair that fitted nowhere left its target full too. A publish got `Full` unless two hosts each had room for all of it.

**Found by.** An independent tester of the operator's tools.

**Cause.** Orders wrote until the disk was full, several at once, and kept what had arrived. A full node was then shunned as a whole, so the groups that it held ceased to count.

**Fix.** An order claims the space for its missing files first. It waits if that depends on other orders, and is refused with `NoRoom` if `statvfs` shows too little.
That refusal shuns nobody, unless it comes from a copy that counts. A publish passes the node over for that group, and a repairer for groups that are no smaller.
The fix deletes no file. Taking back a part was rejected, because it may have become the last copy of its blobs.

**Test.** `saves::small_disks` in the cluster tests, which needs user namespaces. Unit tests in `saves/tests.rs` and `saves/disk/space.rs`.

**Cost.** One `statvfs` for an order that writes, and a new refusal on the wire. On a nearly full disk orders run one at a time, and a version may lie on more hosts.
Blocks that are reserved for root, and what a file system would save by compression, no longer count as room.

**A part still stayed** if something else filled the disk during the order, or under a limit that `statvfs` does not show. Its node now gives it up when its own repair finds no room,
provided that a listed holder has verified the whole group in that same repair and still [keeps it](last-holder-exits-cleanly.md) once the part is locked. So it is never the last copy of its blobs.
It was a second copy of some, but a version needs all. The test is `the_part_of_a_repair_that_ran_out_of_room_is_given_up`. Under a hidden limit, each later try writes the part again.

A repairer judges by a group's whole size, so until that group's turn it also passes over a node that has most of its blobs from another version. [The claims had bugs of their own](claims-of-space-held-up-other-orders.md).
