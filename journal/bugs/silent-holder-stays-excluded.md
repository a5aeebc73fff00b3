# After a brief silence of its peers, a host kept single copies for ten minutes

**How it showed.** The peers of a host were paused for 3 s. What it wrote during the next 10 s went to its own drives alone, and no repair followed. Its death then lost 8 of 8 blocks.
A SIGTERM in those 10 s copied nothing either.

**Found by.** An independent tester who tried to break [the fix of rolling restarts](rolling-restart-under-writes.md).

**Cause.** A holder that has failed a write is excluded for 10 s, and only its restart ended that sooner. The round that its return caused passed it over and found nothing to do. The end of the exclusion caused none.

**Fix.** A holder is readmitted when it answers a ping after it has missed one. The stripes that were written without parity meanwhile are due whenever an exclusion ends.
A stop that owes copies readmits everybody, and first waits for a fresh ping of those that seem silent.

**Test.** `a_host_that_was_silent_for_a_write_gets_what_has_been_written_without_it` and `one_of_two_hosts_also_waits_for_another_that_has_just_been_silent`.

**Cost.** Such a stop takes up to 2 s longer if a peer is silent. While all other holders keep refusing writes, the stripes that are being written are looked at every 10 s.
