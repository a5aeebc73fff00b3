# A relay outlasts its dead leg

**How it shows.** Four hosts reach only one of them, and then only another. Reads fail or miss for 10 s, where a third of a second is promised.

**Found by.** An independent tester (a model), on real processes.

**Cause.** By reading and from logs: `helpers` leaves out a host that is itself reached through another, so the first search fails. Then `stuck_sweeps` takes the old helper's pulse, which comes by another way, as proof that the link through it works. Only TCP's timeout ends that.

**Fix.** A relayed link is judged by pings of the peer itself, and one that stalls tries the direct way too. See [slow machines](../slow-machines.md).

**Test.** `links_get_another_helper_soon_after_theirs_is_cut_from_both_ends`.
