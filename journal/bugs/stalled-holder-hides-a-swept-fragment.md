# A fork lacked a fragment if a holder stalled while its parent was freed

**How it showed.** On five hosts, a holder that also owned a fork's shard was stopped for 1.3 s. The parent was freed meanwhile, and another holder swept its fragment. 20 s later that was still missing, and one host's death lost the fork.

**Found by.** An independent tester of [the fix for late forks](late-fork-lacks-a-fragment.md). It is older than that.

**Cause.** The holder said only once that it had swept the chunk. With another holder silent, that attempt found too few fragments for a repair, and told nobody. In the next one nobody was late.

**Fix.** The holder says so each time, until the fragment is back or the two minutes have passed. An eviction ends it too.

**Test.** `a_fork_hears_each_time_that_it_comes_too_late_for_what_was_swept_and_never_of_an_eviction`. The first case now loses no fork.

**Cost.** A fork's later attempts may call for a second round. Those still come at most every 5 s.
