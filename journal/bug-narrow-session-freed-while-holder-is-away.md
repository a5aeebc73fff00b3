# A session was freed while the one host that had all of it on its drives was away

**How it showed.** A session was written as two whole copies, while one of three hosts was down, and later left memory. One holder was paused for 130 s, and the other came back with an empty disk. The session was freed, although the first had all of it.
The same went for a session that was written on one host, after a growth to three with `cache_stripe` 2+0.

**Found by.** An independent tester. It is what [an earlier fix](bug-session-freed-while-an-heir-is-away.md) left.

**Cause.** A chunk of which nothing was found was taken to have today's layout, so one member that was away could not have enough of it.

**Fix.** A named session is not freed while any of its stripes' members is away that is not drained.

**Test.** `nothing_is_surely_lost_while_one_is_away_who_may_have_a_whole_copy`. Both cases now keep the session.

**Cost.** While one such member is away, named sessions of which nothing is left stay listed, as they did for two. `tensorkeel forget` ends that.

**Not chosen.** The same for chains of put blocks. Nobody frees those, so they would pile up in the directory for as long as any one host is down.
