# The sweep of hints believed a deposed owner

**How it showed.** An owner was cut off and replaced. Another node had no etcd, and so missed that, but reached the old owner. It dropped the hints of a chain that had been made since, and its keys were missed alone from then on.

**Found by.** The developer who fixed [the stale listing](stale-listing-and-drop.md), by reading.

**Cause.** The sweep asks owners which chains exist, without the log. A link has a stamp to compare with the answer's, and a hint has none.

**Fix.** For the chains that seem to have ended, the sweep commits one read in each shard and asks again. It drops hints only if that answer is no older than the commit (`confirm_ends`).

**Test.** `a_node_that_has_missed_a_takeover_keeps_the_hints_of_a_young_chain`.

**Cost.** In each sweep, one commit for each shard in which chains have ended, and a second question about those chains. Their hints stay while that shard commits nothing.
