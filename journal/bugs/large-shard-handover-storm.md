# Large shards made handovers storm

**Seen:** with 2 million chunks a shard, or 200,000 at 1 Gbit/s, a takeover took 20 to 60 s and a hundred epochs. Groups lost their backups, and one crash then lost shards. Beyond 256 MiB a shard was never taken over.

**Found by.** The independent audit of the directory and sessions. Also the independent audit of security.

**Cause:** a state was one message, sent again with each repeated seal or stage, on the link that carries the heartbeats. Live backups seemed silent and were replaced, which sent it again. Nothing bounded a shard.

**Fix:** `directory::transfers` sends it once, in pieces of about 64 KiB and 16 at a time, and each piece counts as a heartbeat. While it travels, the successor's timeouts stand still, and the old group neither replaces it nor serves a rival.
A backup keeps the entries that overtake its owner's state. A shard refuses to grow beyond 4,194,304 entries, with `Full`.

**Tests:** `a_shard_refuses_to_grow_beyond_what_it_can_hand_over_and_is_then_taken_over` on real processes, `large_shards.rs` in the simulator, and `a_full_shard_refuses_to_grow_and_never_to_shrink`.
A fifth of the simulator's seeds use tiny pieces.

**Cost:** three new messages, a new verdict, and a count in the saved directory. A shard is unavailable while three copies of its state travel, and a stop waits up to 3 s to share large checkpoints.
Nothing splits a shard for its size. One session's list still travels whole, in a fork and in a reply.
A takeover was promised within half a second, so that it takes seconds was [a bug of its own](large-shard-takeover-takes-seconds.md).
