# A rolling restart missed what was written during it

**How it showed.** On four hosts, a session was appended to while one was away. That one came back, the next was stopped, and the session was missed.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** A batch counted as written with three of its four fragments, and the fourth was left to a repair for which nothing waited.
On two hosts everything that is written meanwhile has one copy. And a node was ready before it had opened its drives.

**Fix.** A batch of which a fragment finds no holder is cut anew for the holders that are left, if those are at least two. So it outlasts the next host without any repair.
A node that has had to write without parity, and gets SIGTERM, first finishes the round of repair that a change among the members has begun, for up to 20 s. `/readyz` waits for the drives.

**Test.** The three in `disks::restarts`. `a_host_whose_drives_cannot_be_used_is_written_around_and_reads_the_others` counts one more fragment on each holder, since its first chunk is cut anew.

**Cost.** While a host is away and none can stand in, each writer writes its batches of one moment in every 10 s twice, and both forms stay.
On two hosts, a stop soon after the other's return can take up to 20 s. A repair that takes longer still leaves misses for as long as the stopped host is away. A restarted node gets turns later, by the time that its drives take to open.

**The stop often did not wait.** It waited for the first round after the other host's return. That round began when the host joined, while it still counted as silent,
since only a ping that is answered with open drives ends that. So it made nothing, and the next came up to 2 s later. A host that had failed a write while it opened its drives was also passed over for 10 s.
Now a stop waits until each member that has started has answered with open drives, which also ends that exclusion, and then for a whole round of its own.
`one_of_two_hosts_also_waits_for_another_that_has_been_away_for_long` shows it. No test shows the end of the exclusion.
Every stop of a node that has written without parity now takes that round, which begins within a second.
A member that has started is no longer waited for once it has sent nothing during five pings. One that died then made every such stop take the whole 20 s (`a_member_that_has_started_is_expected_only_while_it_speaks`).
`LocalCluster::wait_ready` now waits for the drives as `/readyz` does (`a_local_cluster_is_ready_only_once_its_drives_are_open`).

**Nor did it wait for writes in flight.** A write counted as one without parity only once it had ended, and a round sees only what has been written.
So a chunk that was still being written at the SIGTERM stayed on that host alone. Now a write counts as soon as it is known to lack parity, and the round begins once the chunks
that were queued have been written. `one_of_two_hosts_also_copies_what_it_is_still_writing_when_it_is_stopped` shows it. Both share the same 20 s.

**Copies that took over 20 s were still missed.** A stop cannot wait longer, since its supervisor would kill it before it has saved the directory. A start can.
So one of a pair of holders is now ready only once their checksums agree, or no copy has come for 10 s. Under steady writes the checksums seldom agree, so such a start takes 10 s longer.
A host that returns with empty drives is not ready until it has all of the other's chunks. An operator who stops the other host without waiting for readiness still gets only the 20 s.

Its story, `one_of_two_hosts_is_ready_only_with_what_was_written_without_it_however_long_that_takes`, showed a second fault: 1 of 60 chunks had been copied after 33 s.
The reconciler read sixteen at once, they shared the slow drive, and all timed out together, again and again. It now starts with two, adds one for each that is quick, and takes one away for each that is slow.

**It still missed on very slow drives.** At 2 MB/s the session's two holders need 2.1 s, and [a read was given 2.4 s](slow-drive-is-missed.md). No fragment was lost: a later read got all blocks.
The first guess was that cutting anew took the drives' time. But the returned host had no fragment yet, and every slow read began with megabytes of urgent writes under way. Those give all of a drive's work precedence.

It took two changes. A pull earns time with each fragment. And under a cap, work with precedence yields to a turn's read that has taken half a second, so that the first fragment comes in time.

| change | simulated seeds that miss | real runs that miss, on a busy machine |
|---|---|---|
| neither | | 3 of 3 |
| yielding alone | 12 of 12 | |
| earning alone | 11 of 12 | 3 of 22 |
| both | 0 of 12 | 0 of 40 |

The story is `a_rolling_restart_misses_nothing_that_was_written_during_it`. With half its memory, all of that taken by writes under way, the read ends in `Full` where it used to miss.
