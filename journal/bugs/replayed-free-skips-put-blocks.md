# A replayed free skipped what was put for its session

**How it shows.** A free commits, and its answer is lost. Another host opens the name again. The first repeats its request, and the free succeeds. The blocks that were put for the freed session stay until the name is next freed.
That happened in 3 of 3 runs, with a partition in one direction. A takeover can lose the answer too.

**Found by.** Reading the code.

**Cause.** A receipt keeps only the verdict. The reply to a repeat lists the slot's links only if there is no such session, since they may be the new one's by then. The end of a lifetime is answered by the same rule.

**At first no fix was made.** Three were considered:

| | why not |
|---|---|
| List the links anyway | It would remove what has been put for the new session, which is worse |
| List them before the free, in a request of its own | Each free would take one more commit. It would still miss a link that is made between the two |
| Stamp each link with its claim, and each receipt with its entry | This is exact. It changes a shard's state, its transfer and its checkpoints |

**Fix.** Each chain is now [bound to its session](../attachments.md). So the reply lists the links anyway, and the free removes only the chains of sessions before the one that it shows.
What the end of a lifetime misses in that way is left to the chain's owner.

**Test.** `a_free_whose_answer_is_lost_takes_its_own_blocks_and_none_of_the_next_session`.
