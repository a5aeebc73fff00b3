# The keys of a dead writer that owned no shard were never found alone

**How it showed.** A host that had just restarted made six puts and was killed. 15 s later up to 90 of the 96 keys were not found alone, although another host had them.

**Found by.** An independent tester of [the earlier fix](dead-writer-leaves-keys-unhinted.md).

**Cause.** Only a takeover had its hints said again.

**Fix.** So does its restart, its [silence](dead-home-without-shards.md), or a broken link to a member without shards.

**Test.** `the_keys_of_a_put_are_found_alone_if_its_host_owned_no_shard_and_is_killed_at_once`.

**Cost.** One more slow round of hints for its chains after each such event.

**Without drives** nobody pinged such a member. If it stalled and no link broke, 31 of its last 32 keys were still missed after 15 s, 3 of 3 times.
Now a node also pings once it has had a copy of any chain: `the_keys_of_a_put_are_found_alone_if_its_host_owned_no_shard_and_stalls_at_once`.
That costs it a ping a second to each member without shards. The keys are missed for the two to four seconds in which the pings go unanswered.
