# A publish waited for minutes behind a publisher that froze during a fetch

**How it showed.** A publisher was stopped while its node fetched a shard for it. A repeat with a timeout of 3 s neither advanced nor ended for 285 s.

**Found by.** An independent tester of the operator's tools.

**Cause.** The reports of progress filled the unread socket. The next one blocked for two minutes, twice, with the placement group's lock held.

**Fix.** Progress is not reported while the socket has no room.

**Test.** `progress_does_not_wait_for_a_publisher_that_reads_nothing`.

**Cost.** None.
