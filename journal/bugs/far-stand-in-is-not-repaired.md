# The death of a far stand-in called for no repair

**How it showed.** On ten hosts with unequal drives, fragments overflowed to five stand-ins. The last of them was killed, and 40 s later a holder. 23 to 43 of 240 sessions were lost. If the nearest stand-in died instead, all was made again.
The same went for a proper holder that lay beyond hosts without drives.

**Found by.** An independent tester of [the fix that sends repairs to stand-ins](repair-evicts-beside-an-empty-host.md). It is older than that.

**Cause.** Any of a stripe's 16 members may stand in, but holders pinged and watched only two beyond its layout. Only the round that comes every ten minutes saw the loss, and that evicts nothing.

**Fix.** Holders ping all 16, and each answer names the stripes of which the member has fragments. One that has named a stripe counts for it as the nearest do: when it dies, restarts, returns or loses a drive.
A change of any other of the 16 calls for a round that evicts nothing, since it may have begun to stand in after its last answer.

**Not chosen.** With only rounds that evict nothing, full drives would never make up for a far stand-in, not even for pinned sessions. With only rounds that may evict, nearly three times as many restarts would have full holders' evicted fragments written again in vain.

**Tests.** `the_fragments_of_a_dead_host_far_along_the_ring_are_made_again` and `a_repair_may_evict_for_a_far_member_only_if_that_has_said_that_it_stands_in`.
The first case now loses no session. With all stand-ins full, 20 of 20 pinned sessions were lost before, and none is now.

**Cost.** `Located` has one more field. On more than six hosts, a holder sends up to ten more pings a second, and a member's change has up to 16 stripes surveyed instead of six.

**Limits.** What a host took in the second before its death, if it had nothing of that stripe until then, is made again only where there is room.
