# A node panicked in its search for a tracker

**Seen** in a fault test on real processes: an index out of bounds in `Replica::report`.

**Cause.** The search for a tracker ends at the node itself. One that owns no shard ranks itself last. If it then gained a shard it could rise past the tracker that it followed, and kept following that.
When that tracker died, the search went on from behind the node, and off the list.

**Fix.** A change of the list never leaves a replica following a tracker behind itself. Clamping the index to the list would have ended the panic, but left it asking a dead node for ever.

**Test.** `a_replica_that_has_risen_past_its_tracker_outlasts_that`.
