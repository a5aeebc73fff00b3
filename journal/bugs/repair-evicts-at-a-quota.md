# A repair evicted at a quota although another host was within it

**How it showed.** On five hosts a holder died. The next in line was at the namespace's quota. It was given the fragment that was made again and had to evict for it, while another host had nothing.

**Found by.** Reading [the fix for full drives](repair-evicts-beside-an-empty-host.md).

**Cause.** The repair offered the fragment to its proper holder as a writer does, and a holder takes such an offer beyond its quota. A stand-in's refusal for its quota was not remembered either, so it was sent every further fragment in vain.

**Fix.** The holder is asked as a stand-in is, and so refuses at its quota. Such refusals are remembered for the round and the namespace.

**Test.** `a_repair_evicts_nothing_at_a_quota_while_another_host_is_within_it`.

**Cost.** A holder with less than a 16th of its drives free is now passed over for a stand-in with room. That was a 32nd.

**Limits.** If no host has room within the quota, a repair still evicts the namespace's idlest sessions. New fragments go to their proper holders whatever the quota, as before.
