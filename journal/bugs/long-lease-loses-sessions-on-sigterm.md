# With a long lease, a stop handed no shard over

**How it showed.** With a lease of 60 s, two of five hosts got SIGTERM together. Both exited with their shards, and sessions at home elsewhere were lost.

**Found by.** An independent tester (a model).

**Cause.** A handover begins at a tick, which was a fifth of the lease. A stop waits for 8 s.

**Fix.** Ticks are at most 400 ms apart. That covers the replacement of a backup and the choice of a group too.

**Test.** `shards_are_handed_over_with_a_lease_of_a_minute` in the stories, and the same with an hour.

**Cost.** A lease of over 2 s no longer saves heartbeats.
