# A lifetime did not end after its home had

**How it showed.** After a stop of the whole cluster, a session was served from disk long after its lifetime. The same reproducer shows that [a view did not count as use](lifetime-ignores-a-view.md).

**Found by.** The independent audit of disks, drains and memory.

**Cause.** The owner looked at the session of a dead home only after `forget_lost_after`.

**Fix.** It looks at the end of the lifetime, if that is sooner. The time counts from when the owner first sees that the home is dead.

**Test.** `a_lifetime_ends_after_a_stop_of_the_whole_cluster_too`.

**Cost.** None. A home that is only silent may still be using its session, so that lasts until the home has restarted or is forgotten.
