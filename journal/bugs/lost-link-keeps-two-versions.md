# A key had two versions once its link was lost

**How it showed.** A put continued a conversation, and the shard of its first key was lost. A put on another host won that key, and the first host served its own version for good.

**Found by.** Not recorded.

**Cause.** Only the link, in that shard, said whose the key was. The chain lived on in another shard, and nothing told its holders.

**Fix.** `prefixes::relinking`: a node that hears of a shard's new generation claims the first keys of its chains' chunks there again. If another chain has one by then, with another chunk, the node gives its own up, and those of the same put that follow. Heirs do likewise.

**Test.** `the_first_version_wins_again_after_the_shard_of_its_key_was_lost` and `a_host_gives_up_a_version_whose_key_was_won_again_after_its_shard_was_lost` in `cluster/versions.rs`.

**Cost.** After such a loss, each holder makes a lookup and perhaps a commit for each chunk that begins in that shard.

A host that copied the chain later [could still read the earlier version](lost-link-version-stays-on-disk.md).
