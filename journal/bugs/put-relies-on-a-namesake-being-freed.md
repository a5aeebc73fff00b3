# A put relied on a chain that an earlier session's free had yet to reach

**How it showed.** A session was freed while the shards of some of its chains stalled. It was opened again, and a put for it of the same keys succeeded. Then the free went on, and removed those blocks.

**Found by.** An independent tester of [the earlier fix](put-relies-on-a-freed-namesake.md).

**Cause.** That fix only read the chain, which showed that the free had not come yet. Nothing kept it from coming later. The same held for a put that stored the same bytes from another host.
Reading the code showed a third way: a free took the links that its node owed when the reply came, and by then one might be a later session's.

**Fix.** A put that relies on an attached chain commits `Share`, which stamps the chain's record, and then gives the session's link that stamp. A free that has listed an earlier link is refused.
The put may die between the two, and must not keep the chain for ever. So the free then asks for the session, and if there is still none it frees the chain up to that refusal.
A free takes the owed links before it asks.

The chain could name the session's incarnation instead. But a turn that has fallen back does not know that.

**Tests.** `a_free_that_is_still_under_way_leaves_what_has_been_put_for_its_name_again`. `a_free_removes_what_was_put_again_by_a_host_that_died_before_it_could_say_so` guards the second step. No test shows the third way.

**Cost.** A stamp in each record, and a changed request. A put that repeats keys for its session commits a write where it committed a read, so it is `Unconfirmed` while the chain's shard is down.

**What was left.** If such a put made no link, and the name is opened again during the free, the chain stayed until the next free. A script showed that in 3 of 3 runs.
The free sees a renewed chain, no link for that renewal, and a session. A put for the new session whose link is still owed looks the same, and to remove its blocks is the bug above.
Only the session's incarnation would tell them apart, which the put cannot learn while that shard is down.

**Its fix.** The chain is now [bound to its session](../attachments.md), and a put that cannot ask leaves that binding as it is. In doubt the blocks go, which costs a miss and no leak.
The test is `a_free_that_is_held_up_takes_what_was_put_again_by_a_host_that_could_not_say_for_whom`.
