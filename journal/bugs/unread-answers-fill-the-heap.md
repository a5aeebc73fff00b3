# Listings that nobody read filled the heap

**How it showed.** 500 calls that list the sessions, 9 KB in all, held 1.6 GB of a node's heap and cost it its shards.

**Found by.** The independent audit of security.

**Cause.** A call was weighed by its request. All were started before the first answer could stop the reader.

**Fix.** A connection makes four listings at a time, and begins none while 1 MiB of answers wait, or once the engine has gone.

**Test.** `limits::listings_are_not_made_for_an_engine_that_does_not_read_them`.

**Cost.** A fifth listing on one connection waits for an earlier one, and is `Unavailable` at its deadline.

**A sibling.** 20,000 unread calls of `read` on a session of 2,000 chunks held 600 MB, and ended all at once, which cost the node its shards.
A connection now makes 256 reads at a time, in the same way, and further ones wait. The test is `limits::few_of_an_engine_s_reads_wait_at_once`.

**Another.** [Resolves that waited for one long session](resolve-flood-freezes-the-node.md) also ended at once.

**A bug of that limit.** [Reads waited behind a dead shard](reads-wait-behind-a-dead-shard.md).
