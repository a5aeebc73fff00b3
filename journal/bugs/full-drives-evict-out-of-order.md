# Full drives evicted what was in use

**How it showed.** A prompt that was read, forked or found by keys after every fifth new session was missed, while 24 idle sessions were whole.
And after a restart, 7 of 20 recent sessions were evicted while 11 of 20 old ones stayed.

**Found by.** The independent tester who checked the promises, and an independent tester of the core.

**Cause.** Only an open or an append renewed a session on its holders. A restarted holder knew no times, and went by names.

**Fix.** The search that precedes a read from the drives tells every holder that it asks, so the parity is renewed too. A fork renews what it shares.
Those times are kept for each fragment, since a read of a shared prompt must not renew the tails of all its forks. A fragment that repair adds beside another of its chunk renews nothing.
Times count on across a holder's lives, so no wall clock is needed. Each label has that of its write, and a stop writes down that of each session's last use.

**Test.** `a_full_disk_spares_a_session_that_has_been_read_from_it_even_before_a_stop`, `a_holder_that_has_crashed_evicts_the_older_session_whatever_its_name`,
`a_read_or_a_fork_renews_its_chunks_and_not_the_rest_of_the_sessions_that_have_them` and `a_chunk_that_is_cut_anew_does_not_renew_its_session`.

**Cost.** A label is up to 10 bytes longer. Those without a time are still read, but an earlier build erases the new ones. A stop writes about 18 bytes for each session. A fragment that has been read takes about 60 bytes more of memory.

**Limits.** After a crash, reads are forgotten. A session that repair brings to a new holder counts as used there.

**Two gaps** that an independent tester of the fix showed are closed: [reads which memory serves](reads-from-memory-renew-nothing.md), and [the labels of repairs](repair-spoils-the-order-of-eviction.md).
