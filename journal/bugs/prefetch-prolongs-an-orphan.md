# A prefetch to a restarted home began a lifetime again

**How it showed.** A session on disk had a lifetime of 4 s, and its home restarted. It was prefetched to that host every second, and was still there after 14 s.

**Found by.** An independent tester of the disk tier.

**Cause.** The restarted home is asked whether it has used the session. It went by when its copy was last used or copied to, and counted copies that were under way. [An earlier fix](some-moves-restart-a-lifetime.md) had told those apart only for running homes.

**Fix.** It goes by when an engine last used the copy, by engines' views and requests, and as before by its own start.

**Test.** `prefetches_to_a_restarted_home_lengthen_no_lifetime` fails without the fix.

**Cost.** None.
