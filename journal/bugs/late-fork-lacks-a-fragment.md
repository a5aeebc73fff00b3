# A fork lacked a fragment if its parent was freed before its host had told the holders

**How it showed.** On five hosts, the forking host was stopped for 0.2 s while its fork was committed, and another host freed the parent. Of 16 such forks, 1 to 7 still lacked a fragment 15 s later, in five of six runs. So they had no parity until the round that comes every ten minutes.

**Found by.** Reading, after [a similar bug](short-cut-erases-forks.md). It shows only if the holders' sweeps are out of step.

**Cause.** One holder's sweep erased its fragment as the parent's. It then answered the forker at once, so nobody was late, and the missing fragment looked like one that had been evicted.
If several had erased theirs, the forker wrote the chunk again.

**Fix.** A holder remembers for two minutes which chunks its sweep has erased (`store::disk::swept`). If a reference then comes for one, its answer says so. It counts as late, and the other holders begin a round.

**Not chosen.** A round for every fork that finds a fragment missing. On full drives there would be one every 5 s.

**Tests.** `a_fork_hears_each_time_that_it_comes_too_late_for_what_was_swept_and_never_of_an_eviction` and `a_member_that_has_swept_its_fragment_is_late_although_it_answers_at_once`. On real processes it is a race with the sweeps, and no fork lacks a fragment now.

**Cost.** `Holdings` has one more field. A holder keeps up to 65,536 ids of chunks, in under 2 MB.

**Limits.** The chunk has no parity for the seconds until that round. A holder that has restarted meanwhile remembers nothing, but its restart calls for a round too.
