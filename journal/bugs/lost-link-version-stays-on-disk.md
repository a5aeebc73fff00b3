# The drives gave a version whose key had been won again

**How it showed.** The shard of a put's first key was lost while its chain's holders were dead. Another put won the key. A host that followed the earlier conversation read the earlier version from the drives, and served it for good.

**Found by.** Not recorded.

**Cause.** Only nodes that held the chain when they heard of the loss [claimed its keys again](lost-link-keeps-two-versions.md). Nothing in the chain's record told a later reader that a link was missing.

**Fix.** A put's first chunk is listed with the generation in which it won its key (`ChunkRef::claimed_in`). If that shard has a later one, a search or a put asks it before it takes the chunk. It claims the key if nobody has, and gives the chunk up if another version has won.
Rounds do the same for copies that came by a move or as a standby. They replace the pass at the loss, which did not yield, and which also claimed keys in the middle of a put.

**Test.** `the_drives_do_not_give_a_version_whose_key_was_won_again_after_its_shard_was_lost` and `a_version_that_is_read_from_the_drives_after_its_shard_was_lost_wins_again` in `cluster/versions.rs`.

**A sibling.** A move of the chain read the put from the drives without asking. A host that had given it up took it back for good, as it could from a holder that had not yet heard.
No fetch now refers to a chunk that was given up, and a move leaves the drives alone while a put is in doubt: `a_move_does_not_bring_back_a_version_whose_key_was_won_again`.

**Cost.** A change of the protocol, and four bytes of memory for each listed chunk. Each node looks through its chains every 3 s.
For puts that are older than a loss of their key's shard, each new copy of the chain costs a round of lookups, and they are missed while that shard is down.
