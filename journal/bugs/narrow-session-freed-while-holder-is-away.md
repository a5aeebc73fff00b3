# A session was freed while the one host that had all of it on its drives was away

**How it showed.** A session was written as two whole copies, while one of three hosts was down, and later left memory. One holder was paused for 130 s, and the other came back with an empty disk. The session was freed, although the first had all of it.
The same went for a session that was written on one host, after a growth to three with `cache_stripe` 2+0.

**Found by.** An independent tester. It is what [an earlier fix](session-freed-while-an-heir-is-away.md) left.

**Cause.** A chunk of which nothing was found was taken to have today's layout, so one member that was away could not have enough of it.

**Fix.** A named session is not freed while any of its stripes' members is away that is not drained.

**Test.** `nothing_is_surely_lost_while_one_is_away_who_may_have_a_whole_copy`. Both cases now keep the session.

**Cost.** While one such member is away, named sessions of which nothing is left stay listed, as they did for two. `tensorkeel forget` ends that.

**Not chosen.** The same for chains of put blocks. Nobody frees those, so they would pile up in the directory for as long as any one host is down.

**Put blocks.** That left the same bug for them, which was then shown. Ten puts were written whole on two hosts. One was paused, and the other came back with empty drives. The blocks were missed once the first had resumed.
Chains now have the strict rule too. They do not pile up, because [a host is not waited for if the record is younger than its silence](../freeing-idle-records.md#silence).
The tests are `put_blocks_stay_listed_while_the_one_host_that_has_them_whole_is_away` and `the_directory_stays_bounded_under_endless_forks_and_puts_with_drives_and_a_dead_host`.
