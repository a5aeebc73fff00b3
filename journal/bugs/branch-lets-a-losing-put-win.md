# A losing put's later blocks were served, if its host had the winner's first chunk from a branch

**How it showed.** One host put 80 blocks, which are two chunks. Another read four, branched, and then put the same 80 keys with other bytes. It got its own versions for the last 16, and served them from then on. There was no fault.

**Found by.** An independent tester of the core.

**Cause.** The rest of the call counted as a put of its own, at a key that has no link. Only the chain that had last used the resident chunk was searched for a rival, and that was the branch. Nothing was searched if either put was for a session.

**Fix.** A put looks up the links of the pieces that it has just lost. If one of the four nearest chains has a chunk that begins at the next key, that is its rival.
At first only the call's first key was looked up. Another tester showed that this leads astray if a third conversation has won the prompt.

**Test.** `a_put_loses_all_its_keys_although_its_host_has_the_first_ones_from_a_branch` and `…_although_a_third_conversation_has_won_its_prompt`.

**Cost.** A put that loses keys and has more makes a lookup for each piece that it has lost, and up to four reads of the directory.

**A second way.** If those got no answer in two seconds, the rest counted as a put that begins there, so a slow shard let the loser's blocks be served. A backup's "no link" counted too, although a backup may be behind.
Now the put [insists](../unknown-is-not-absent.md) on the owner's answer, and fails with `Unavailable` without it. The test is `a_losing_put_stores_nothing_while_the_winners_shard_is_silent`.
Such a put now needs the shards of the keys that it has lost.
