# The report that a far holder had swept a fork's fragment was dropped

**How it showed.** Three of eight hosts had no drives, so a stripe's fourth holder was its seventh member. It swept its only fragment of the stripe before it heard of a fork. 20 s later that was still missing, and one host's death lost the fork.

**Found by.** An independent tester of the fixes for [far stand-ins](far-stand-in-is-not-repaired.md) and [late forks](late-fork-lacks-a-fragment.md). It is older than those.

**Cause.** Such reports are taken at most every 5 s. By then the holder no longer named the stripe in its answers to pings, so no stripe seemed to depend on it.

**Fix.** A member that is reported, or has lost a drive, also calls for a round over the other stripes of whose 16 members it is one. That round evicts nothing.

**Test.** `a_far_member_s_loss_calls_for_a_round_although_it_no_longer_names_the_stripe`. The first case now loses no fork.

**Cost.** On more than six hosts, such a report has up to 16 stripes surveyed instead of six.

**Limits.** The fragment is made again only where there is room.
