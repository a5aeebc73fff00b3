# After a drain, a repair or a restart, full drives evicted recent sessions for old ones

**How it showed.** In two ways, on four hosts. Each time a host was then stopped, and twelve recent sessions were read.

| before that | missed | now |
|---|---|---|
| One host has smaller drives, which are full. Another restarts | 6 | 0 |
| A drain and its undo, and then the drives fill | 6 | 0 |
| A host comes back empty, and then the drives fill | 7 | 0 |
| Every host is drained in turn, and then the drives fill | 8 | 0 |

**Found by.** An independent tester of the disk tier. [An earlier fix](repair-spoils-the-order-of-eviction.md) had named the cause as its limit.

**Cause.** A holder took a fragment for a use, unless it had one of that chunk already. Repair goes by name, so that became its order of eviction.
A restart has every missing fragment made again, also those that a full holder has evicted. They then pushed out all that was recent.

**Fix.** A fragment that is passed on says how long ago its giver saw the session used, and the chunk read. A survey says the same of its references.
The receiver dates them back by that, also in labels and notes. A later use that it knows of stands.

A holder's age now begins at the date of its start, or at the latest age on its drives if that is later. So a new holder has ages for earlier uses.
The time for which a giver was down, or idle before it stopped, also counts. Hosts exchange only durations, so their dates need not agree.

**Not chosen.** A holder could refuse a fragment that is older than all that it has. That needs another refusal, and retries while a restarted holder's sessions are unconfirmed.
Without it, such fragments displace one step of eviction, which the next write would have taken too, and from then on each other.

**Tests.** `what_a_drain_hands_over_keeps_its_place_in_the_order_of_eviction` and `what_a_repair_makes_again_keeps_its_place_in_the_order_of_eviction` fail without the fix.
`a_new_holder_keeps_the_order_of_what_it_is_passed_also_across_a_restart` and `a_chunk_that_is_passed_on_still_counts_as_read_and_makes_no_session_older` cover forks, labels and reads.

**Cost.** `Put` and `Locate` have one more field, of 3 bytes in a new write. A label has the same format, and up to 4 bytes more. Sessions that an earlier build has labelled count as older than all others.

**Limits.** A restart still has a full holder's evicted fragments written again, in vain. A date that jumps between two lives of a holder makes its earlier uses seem older to the others, or more recent by the time that it was down.
