# Moved sessions outlast newer ones on the drives

**How it showed.** At a tenant's disk quota, the drives kept 35 of the oldest sessions, and only half of the newest 50.

**Found by.** An independent tester (a model).

**Cause.** A full host moved its idlest sessions away, which the drives had evicted. Their new home wrote them again, and every write counted as a use.

**Fix.** A write or a look for a session that no engine has lately used on that node says that it is no use. The chunks then have the age that their shard gives them.

**Test.** `idle_sessions_that_have_moved_push_no_newer_ones_off_the_drives` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Such a session is still written once more, and then evicted. On full drives it goes first until its mark has come.
