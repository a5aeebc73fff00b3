# A repair of fragments was tried once

**How it showed.** Lost fragments were never made again if the repairing holder restarted, or if their host died while it drained.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** Repair reacted once to news, which a new life does not have. It knew silence only by the loss of shards, which a draining node has none of.

**Fix.** A holder looks at all that it finds after a start. A stripe stays due until a round has nothing left to do. Silence is told by pings.

**Test.** `a_holder_that_starts_makes_again_what_was_lost_while_it_was_away`.

**Cost.** Each start costs a search for every session on the drives.
