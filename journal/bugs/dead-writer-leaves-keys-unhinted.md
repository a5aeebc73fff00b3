# The keys of a put were never found alone if its host was killed at once

**How it showed.** A host made six puts of 16 keys and was killed within 0.4 s. The blocks lived on, but 57 of the 96 keys were not found alone 20 s later.

**Found by.** An independent tester of the core.

**Cause.** Their hints died unsent with the writer. After a takeover, nodes said again only the keys of the shards that had changed hands.

**Fix.** When a node that has ended or fallen silent loses its shards, all keys of its chains are said again: from memory by their holders, and from disk by their shards' owners.

**Test.** `the_keys_of_a_put_whose_host_is_killed_at_once_are_found_alone`. Only the tester's script covers the case without drives.

**Cost.** About twice as many hints after a failure, at the same pace.

A writer that owned no shard needed [another fix](shardless-writer-leaves-keys-unhinted.md).
