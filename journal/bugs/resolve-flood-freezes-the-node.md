# A flood of resolves cost the node its shards

**How it showed.** 20,000 resolves of a session of 2,000 chunks waited for its last blocks. When those came, the node stood still for longer than its lease.

**Found by.** Not recorded.

**Cause.** The runtime runs woken tasks in order, so the heartbeats queued behind all of them. Each resolve also held a reference for every chunk while it waited.
The reader gave way after 256 calls, however long those took.

**Fix.** The calls and streams of a connection run for 5 ms and 16 more steps, and then queue in `engines::pace` until other tasks have run. That covers every kind of call. The reader gives way after 5 ms too.
A resolve or a stream that will wait for chunks takes [a place](reads-wait-behind-a-dead-shard.md) before it gathers them. A local hit takes none, and a call with a fetch limit goes on without one when its limit is up.

**Tests.** `limits::calls_that_can_end_together_let_others_run_in_between_and_keep_their_order`, and `cluster/floods.rs`.

**Cost.** Two readings of the clock for each step of a call. A stream that waits for a place gets its first batch only then.
