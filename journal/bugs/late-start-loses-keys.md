# Keys on disk were never found alone after a late start

**How it showed.** After a stop of the whole cluster, two of five hosts started 20 s late. A quarter of the keys were still missed alone a minute later.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** The duty to read lost hints from the drives stayed with a node, while the `shards` policy moved the chains to owners that had no such duty.
A round also rested four times as long as it had waited for the late hosts, and tried an unreadable chunk only twice.

**Fix.** An owner that gives a shard away with reading still to do tells the next, which reads all of its chains. Unreadable chunks are tried four more times within three minutes, and again whenever the members change. A rest lasts at most 2 s.

**Test.** `keys_are_found_alone_once_their_drive_is_back_although_their_chains_have_changed_hands` in `cluster/disks/by_keys.rs`.

**Cost.** A new message. After a loss of hints, an owner remembers the listed chunks that no drive has, and searches for them again after each change of members.
