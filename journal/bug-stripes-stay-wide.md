# Stripes stayed wide while one of four hosts was out

**How it showed.** One of four hosts was drained, killed or restarted without drives. However much later one more host stopped, 3 to 24 of 24 sessions were missed. So it was with a drained rack of three.

**Found by.** An independent tester of the operator's tools.

**Cause.** Holders took the layout that a chunk should have from all members, until one was forgotten. So it stayed 3+1, for which three hosts have no place.

**Fix.** A member is *out* once it has been stopped, silent, draining or without a working drive for `repair_after` on end. The layout is then that of the others, and the stripes that this narrows become due.
Answers to pings say whether the drives work. A silent member is still pinged once it is passed over, or it would seem to be back.
A holder that returns drops a fragment that is of no use any more, once it has had the narrower ones read back.

**Test.** The three in `disks::placement` whose names begin with `stripes_`. `a_stripe_is_narrowed_only_once_a_member_has_been_of_no_use_for_the_whole_grace` also shows that a shorter absence rewrites nothing.

**Cost.** After a longer one every chunk is written again, in the background, until the host is back. Those stay 2+1, which takes an eighth more space. Clusters with a host or rack to spare rewrite nothing.

**Limits.** A second loss within `repair_after`, or before a chunk has been cut anew, still costs misses. Cutting anew evicts nothing, so it is [left undone on full drives](bug-stripes-stay-in-one-rack.md).
