# Turns without a quorum

## The problem

A shard that has lost its owner and a backup can issue no token, so its sessions could neither be opened nor appended to. `harbor-losses` kills twenty of 400 hosts for good, which strands a few shards.
At 771ca8f it failed 2,776 turns and had a tail of 18 s. Nearly all of those sessions' bytes were still in some host's memory.

## The choice

One call, `turn`, may fall back. It takes the session's blocks from any list that can be found, and puts its new blocks by key. A later turn that can open the session finds those by key, and appends them.

**It lives in the client, and is made of the other calls.** While an open or an append waits, the client asks its node every 20 ms whether the shard is down, and abandons the call if so.
The alternative was a flag on each request. That would have put a second, weaker path inside the calls whose guarantees must not change. The price is 20 ms on each turn that falls back.

**The list comes from three places:** the copy on this host, any member of the shard's group, and the home that this names. The first version asked only the first two.
But one backup is sent its entries in batches, so if that one survives it lacks up to a tick of appends. The home has them.

These were rejected on paper:

| option | why not |
|---|---|
| Only the local copy | A tenth of turns change host. That is about 185,000 blocks missed, against a goal of 200,000 |
| A stand-in session on another shard | It needs a second name for every session, which `free` and every router would have to know |
| The first put inherits the session's chunks, as a fork does | The conversation would then be an ordinary chain. But the list may be older than a free, and `resolve(keys)` would bring those blocks back |
| A spare copy made from the backup's record | An unconfirmed append's reply could later meet a copy that has moved on. So the chunks are held apart, for 30 s |

**A put can meet a dead shard too.** Every later turn would then miss that key, and put from it again, for as long as the outage lasted. So the client begins such a put at another of its keys. That was [undone later](bugs/fallback-put-loser-served.md), since it gave keys second versions.

**A turn looks for the rest of its keys only if the session missed nothing.** Otherwise the keys lead to the same silent holder, and cost another half second.
So a session whose home is dead is recomputed once more when its shard returns.

## Measured

`harbor-losses` at 393743c, on 32 quiet cores. Which shards are stranded depends on the seed.

| seed | stranded shards | turns that fell back | failed | not saved | longest wait, without recomputing | bystanders' missed blocks | `tail_ms` |
|---|---|---|---|---|---|---|---|
| 1 | 4 | 799 | 0 | 0 | 1.7 s | 0 | 1,066 |
| 2 | 16 | 4,089 | 0 | 2 | 1.4 s | 42,296 | 1,113 |
| 3 | 8 | 1,792 | 0 | 0 | 1.3 s | 0 | 1,123 |
| the goal | | | 0 | | 3 s | 200,000 | |

The median turn that fell back waited 24 ms. The tail is now the dead hosts' own sessions, which wait a second for the router and are recomputed. Seed 2's misses were not examined; a group that lost all three members would explain them.
Frees of stranded sessions still fail: 16 to 59 a run.

A turn compares every key with the session's. Alternately with the commit before, `harbor` had tails of 5.6, 8.6 and 5.5 ms against 8.2, 6.2 and 10.9, which is noise. The replayer's processor time rose by a tenth.

## What is left

- When both hosts come back empty, the shard starts a new generation and its sessions are lost, as before. Their lists are [now recovered](recovered-lists.md).
- The replayer for separate machines still opens and appends by itself.
