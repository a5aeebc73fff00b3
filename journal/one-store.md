# One store, and one machine that decides about memory

**The problem.** At 771ca8f memory had no owner. Sessions, put blocks and weights each kept their own bytes and their own order of eviction, and `Room` called
up into all three. A reservation that failed polled every 2 ms while `Admission` had "hope", which asked `Relief`, which asked `Packer` and `Room` again. Opens
had a second queue of their own. Each of the last three fixes had added a wait, and calls over 0.4 s on small hosts had risen from 0-1 to 412-646 a run with no
cause found. Neither the simulator nor `check` ran any of it. A disk tier would have had to be added three times.

## What holds a chunk

| option | for | against |
|---|---|---|
| Users keep their chunks, and the store asks them to evict (771ca8f) | no table | calls up, one order for each user, and a prompt that ten sessions share is counted ten times or guessed at |
| The store keeps a list for each session, and evicts from the idlest list | one step for each use | the directory's rules for lists (truncates, notices, adoption) would be written twice. A branch that a conversation has left would be as recent as its trunk |
| **The store keeps each chunk, and users hold references to it** | one order. Sharing, tails and abandoned branches need no rule | a use touches every chunk |

These were reasoned, and only the last was built. A reference says why the chunk is wanted (spare, replica, primary, pinned), and the strongest counts. Eviction empties the entry
and tells nobody, so nothing calls up. A use writes one number into each entry, from the tail to the head, and entries are filed again only when a search for victims
meets them. So a turn pays a store for each chunk, beside the pin that it took anyway, and no tree is touched.

## Waiting

There is one queue, and one question: would this reservation evict an only copy? If so it waits for compaction, a migration or the release of a departed session's view, each
with a bound. The arena wakes it when memory is freed or a chunk is left with one holder. The queue for opens is gone: a fetch reserves as it goes, and the fetch plan already serves
turns one after another.

A node that evicts all day must not pay a round trip for each eviction, and one that evicts once must not act on an old answer. So a reservation waits for a survey that began
after it came, until a sixteenth of the memory has been lost without a calm of 10 s. That rule is the one part of the old code that was kept.

Evicting ahead to a watermark was considered and dropped. An eviction is a drop and takes no time, so there is nothing to gain, and a cache that exactly fits would lose blocks. Only migration works ahead.

## Scans

The old put path had four segments and an ageing clock. What the documents promise is less: a scan displaces no session, nor reused blocks up to half of memory. Now blocks that
were put and never read go first while they take over an eighth of memory and reused ones at most half. Otherwise it is plain LRU, which is what conversations want.

## Wrong guesses

- The first version offered any unpinned session for migration. With every peer nearly full, the only one that fitted was the small, busy one, and its engine's next append got `Moved`. Two
  old tests caught it. The busiest quarter now stays, as it did before, and so does a session that is waiting to grow.
- A session's leftovers were first judged by "is any of its chunks resident". With one entry for each chunk, a shared prompt is resident for as long as anybody uses it, so no fork
  would ever have been cleared away. Only a session's own chunks count, and inherited ones that nobody else refers to.

## Memory that is always full

Engines that use keys free nothing, so memory is full for good and its oldest chains are mostly finished conversations. The first version waited to spare each of them, as it would for a session.
On a quiet machine `turns --by-keys` (seed 1, one run each) then had a tail far worse than the 592 ms of 771ca8f, and nearly all of it was waiting.

| | `tail_ms` | of that, waits | `miss_ratio` | sent, GB |
|---|---|---|---|---|
| chains are treated like sessions | 1,467 | 1,457 | 0.0103 | 565 |
| a chain moves only to a peer whose oldest block is twice as old (68b5bca) | 1,695 | 1,675 | 0.0083 | 513 |
| the same, in the background only | 1,283 | 1,258 | 0.0071 | 513 |
| the same, with a sixth of memory kept available instead of a sixteenth | 1,155 | 1,083 | 0.0087 | 681 |
| a chain moves only to a peer that is far from full | 1,318 | 1,314 | 0.0046 | 380 |

The guess was that migration by age would come near to one order of eviction for the cluster. It does the opposite: a chain that arrives counts as just used, and the memory that it takes is
missed a moment later. The fewer chains moved, the fewer blocks were missed. And migration was not the wait at all. The slow turns came in two bursts, as hosts first filled, and took one second each:
they waited for the release of views. Now a node that has only chains to lose waits for nothing but a brief compaction, or a move to a peer with a third of its memory available.
Deciding by the first victim instead was tried, and the simulator refused it within 200 seeds: a reservation evicted a chain, reached a session, and only then waited.

The rule for scans was too simple as well. It is the "two segments, 50%" that [the model](evicting-put-blocks.md#in-a-model) had at 0.3198, and `conversation` hit 0.3172 to 0.3197 where 771ca8f has 0.332.
Reused blocks are now protected only during a scan, which is when under one in sixteen of the bytes that are put gets read.

## What it reaches

Seeds 1 to 3, one run each, at about 9d30693. `turns` is of a quiet machine of 32 cores, and the rest of machines of 8 cores, where both sides of a comparison ran on the same one. No run had a failed turn or a takeover.

| | `tail_ms` | `p50_ms` | goal |
|---|---|---|---|
| `turns --by-keys` | 195, 115, 101 | 5.1, 3.9, 4.0 | at most 232, 215 and 181: met |
| `workday` without disks | 9,148, 8,067, 8,177 | 1.2, 1.2, 3.0 | |
| the same by keys | 8,946, 7,910, 8,039 | 2.0, 2.3, 5.2 | 1.2 times the tail and 2.5 times the median: met |
| by keys, on links of half the rate | 9,010, 8,300, 8,195 | 3.9, 2.1, 2.7 | no failure: met |
| by keys, without `after` | 9,009, 8,103, 8,052 | 6.9, 2.2, 2.1 | no failure: met |
| `hot` at 771ca8f, which saturates 8 cores | 6,016, 1,166, 2,284 | 319, 31, 25 | |
| `hot` | 419, 51, 65 | 24, 5.5, 5.0 | no worse: met |
| `conversation` at 771ca8f | 127, 124, 134 | 1.8, 2.1, 2.4 | |
| `conversation` | 142, 144, 152 | 1.8, 1.8, 1.8 | within 10%: **missed**, by 12 to 16% |

`harbor` on 100 hosts of one such machine ran ten times alternately with 771ca8f. Its tail was 0.8 to 1.55 times the old one, with a median of 1.2, at the same processor time and 10 B more a block.
In the four pairs whose slowest turns were examined, the two were within 9% and spent their time alike. So a loss of over 10% is likely, and its cause is not known.

All of `conversation`'s tail is the charge for misses. It hits 0.324 of its blocks where 771ca8f hit 0.332. The likely cause, not shown: a request that branches off a chain leaves the inherited chunks as only copies on both hosts,
and the old code dropped such duplicates first.

## Every rule of residency

A full node evicts in this order. It takes a chunk at a time, and only as much as it needs.

1. Spares: copies that another node answers for, and weights that nobody uses.
2. Replicas: spares that were made on purpose.
3. Everything else, the least recently used first and each session from its tail. Blocks that were put and never read go sooner once they take over an eighth of memory.

Evicting what is on disk or on another node loses nothing, and waits for nothing. Before a node evicts an only copy, the call that needs the memory waits for whatever would spare it.

| it waits for | if | for at most |
|---|---|---|
| compaction | enough memory is free, and at least a 64th, but in holes that are too small | 1 s |
| a migration | the `memory` policy is on, and one of eight other nodes can take an idle session. If only chains would be evicted, one of them must have a third of its memory available | 4 s |
| the release of a view | views of sessions that have left or were freed hold enough, and the node has a session to lose | `release_wait`, 1 s |

If such views hold a sixteenth of memory, they are waited for before any session moves. [Admission](../docs/overload.md#turns-in-flight) keeps turns from pinning everything.
Compaction moves only blocks that nobody is reading. After 0.2 s sessions migrate beside it.
The idlest sessions migrate first, unless they are too small to help. One that has just arrived stays for a quarter of a second. The busiest quarter of a node's sessions migrates only if a call waits, no other session can go, and some node has a tenth of its memory available.
A call whose timeout comes first fails, and evicts nothing. One that cannot be met even by evicting gets `Full`, and evicts nothing either,
unless blocks that are being read leave no hole large enough for it. A move that takes over a second holds no call up: others begin, to other nodes.

A node *overflows* once it has evicted only copies of a sixteenth of its memory, with no pause of 10 s. From then on calls wait only while another node has a tenth of
its memory available, so that a cache which is always full keeps its speed. That none has, it takes from a survey of the last three quarters of a second.
