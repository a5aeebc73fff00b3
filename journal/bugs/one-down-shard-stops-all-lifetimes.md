# One shard that was down stopped all lifetimes

**How it showed.** While one shard was stranded, 88 of 100 sessions of healthy shards outstayed their lifetime by 14 s.

**Found by.** The independent audit of the directory and sessions.

**Cause.** Eight workers took the doubted sessions in a fixed order, so those that failed came first again.

**Fix.** Each shard has its own queue, oldest first, and four workers. Eight questions are open at once, but one that is 50 ms late no longer counts.

**Test.** `lifetimes_end_while_another_shard_is_down` in `cluster/holders.rs`.

**Cost.** The sessions of one shard are asked about four at a time.
