# An owner that cannot hear leaves its keys without hints

**Symptom.** A host restarts while another can send but not hear. Long after both have ended, some keys that are only on the drives are not found alone.

**Found by** the [`endurance` campaign](../whole-node-simulator.md).

**Cause.** The new owner of a shard told every member once that its hints were lost, and waited 5 s. The code took it that a node which is silent for longer loses its shards, whose next owners read all of their chains.
One that can still send keeps them.

**Fix.** That notice, and the one that passes unread chains on, are repeated until they are answered or their receiver has lost its shards.

**Test.** `keys_on_the_drives_are_found_alone_although_their_owner_did_not_hear_that_hints_were_lost`.
