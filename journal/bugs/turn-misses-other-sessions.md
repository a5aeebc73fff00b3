# A turn does not look in other sessions once its own has a block (open)

**How it shows.** One session has 100 blocks, and another has the first of them. A turn of the second finds one block, where `cache.resolve` finds all. With an empty session it finds all too. The blocks that it gives are right.

**Found by.** An independent tester of the core.

**Cause.** A turn asks by key only for what follows its session's part. Sessions are found only from their first block, so that search finds nothing but put blocks.

**A fix was tried, and not kept.** The search carried the whole prompt and a position to start from. A turn then counted, resolved and streamed all 100 blocks, on that host and on another.
But every ordinary turn has keys that nobody has yet. So each sent its whole context, and asked the hosts that share its first key.
These are resolves at home, of 2,000 local blocks and two new keys. Each other host had a session with the same first 32 blocks.

| | as it is | with the fix |
|---|---|---|
| 4 hosts, median | 0.6 ms | 2.1 to 2.9 ms |
| 12 hosts, median | 1.0 to 1.1 ms | 8 to 10 ms |
| 12 hosts, after another has stalled and lost its shards, median | 1.0 to 1.2 ms | 30 ms |
| the slowest of those 20 | 2 ms | 511 to 522 ms |

So turns that need nothing from elsewhere waited for a host that had nothing to do with them. That is worse than the miss.
A caller who expects another session to go further can use `cache.resolve`, or a fork.

**Test.** `known_issues/turn-misses-other-sessions.py`.

**Cost.** Those blocks are computed again.

**What to try next.** All nodes of a crowded entry now [go on to a rare key](crowded-key-hides-sessions.md#the-limit-of-64-hosts). If an owner also told a node when another shares its entry,
a turn would know without asking whether any other session can go further, and ordinary turns would pay nothing. That was not built. Publishing every key of every session would do too, for [a fifth more of each turn](../one-index.md).
