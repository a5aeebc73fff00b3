# One sparse index

**Problem.** There were two indexes. Chains had a hint for every key, derived from the directory. Sessions had hints that named nodes, which each holder pushed. That needed rules for crowded keys,
manifests from the drives, and stand-ins for dead homes. One step of a search tried five strategies. [An earlier attempt](one-index.md) left both standing, since a hint for each key of a session cost a fifth more time and 73 bytes a block.

## The design

- **A record is marked** at the first key of each chunk that it lists, and at each key whose id is a multiple of 16. The shard derives the first from the record, and the writer names the others in the commit that it makes anyway.
- The publisher that served chains turns marks into hints, unchanged. A hint names a record, a position, and whether the record is a chain, an heir, a session or a fork.
- **A search** asks for its first absent key. A turn at home asks no more. Others also ask for sampled keys ahead, and for the last one behind.
- The searcher reads a session's record and compares first keys itself. It asks a holder only about a chunk that it enters midway. No node matches for another.
- A session's first append announces its first and last key, as a put does its first. So it is found before the publisher's round.

Gone: `describer`, `index_entries`, `prefix_index`, `matching`, `manifests`, `orphans` and `by_key`, `Command::Describe`, five questions between nodes, and memory's count of announced references.

## Where it departs from the plan, and why

| plan | built | reason |
|---|---|---|
| Every put is sparse, unless it says `each_key` | Only a put that follows a prefix is | A program that stores unrelated keys never gives `after`, and keeps working unchanged. It costs a conversation its first put |
| Only a record's own chunks are published | All are, as heirs' or forks' hints | That replaces the describer, and the index is then a function of the record alone. A hint has 16 bytes, beside the 120 of a listed chunk's three replicas |
| A shard publishes one hint for a key | Each record does | The publisher would need a second table, by key. A lookup gives the first place and the latest two of each kind |
| The shard answers with its longest match | The searcher reads the record | Sessions with one prompt lie in all shards, so only a deeper key can tell them apart |
| Nothing more for sessions | The last 16 keys of a first append are marked | Sessions that write a prompt and three blocks of their own in one chunk were otherwise not told apart |
| A silent owner means absent | Unless the search has found nothing, and has no sampled key | Two stories ask for one key whose owner answers after 700 ms |

## Figures

The machine was busy, at a load of 70 to 120 on 32 cores, and the builds had the tests' profile. Each figure is one run, with the old index first. So trust the counts, and not the times.

| old, then new | hit ratio | missed blocks | messages a turn | µs of the nodes a turn | bytes a block |
|---|---|---|---|---|---|
| `harbor --hosts 12` | 1, 1 | 0, 0 | 11.5, 12.1 | 2,131, 2,285 | 194, 204 |
| the same by keys | 0.977, 0.977 | 0, 0 | 13.8, 13.5 | 2,572, 2,733 | 298, 241 |
| `conversation` | 0.328, 0.328 | 11,150, 11,108 | 52.6, 53.6 | 11,465, 10,278 | 1,764, 1,600 |
| `hot --by-keys --load 0.015`, new first | 0.978, 0.978 | 0, 0 | 47.5, 43.6 | 9,827, 8,565 | 6,793, 6,700 |
| `archive --load 0.05`, with an eighth of its memory | 0.968, 0.968 | 0, 0 | 153, 146 | 34,452, 34,394 | 404, 428 |

With `--load 0.05`, `hot` overloaded the machine in both. The old index had a median of 0.3 s and missed 37 blocks, on 2.7 cores. The new one had 15 s and missed 20,361, on the 2.0 cores that it got.
Repeated on the machine at a load of 40, with the new one first, neither missed a block. The old had a median of 5.3 ms, 23.7 messages and 5,139 µs, and the new 8.0 ms, 22.9 and 5,393.
The first pair's cause was not traced. A silent owner now gives a miss where it gave a wait, so a starved cluster may miss more than before.

A search and a put at home take 8 messages, for 10 keys or 1,000, and a story holds that. `node` and `protocol` have about 900 lines fewer, with their tests.
A marked key takes 10 bytes in each replica, where a chain's took 6. So a put that is indexed by each key costs 12 bytes a block more than before.

## What failed on the way

- A search looked at a session's first key only if the sampled key behind had no hint. While hints were half published, that key named some sessions and hid the newer ones.
- Three announced places for a key hid 77 of 80 sessions that had just been written. Up to 256 are now kept, and given to a search that the first three have failed.
- With one kind of hint for sessions, five writers of a first key hid the only fork that had the rest.
- A session's marks were first kept under the hash of its name. A chain of that name stands for the session in format 9, and each question about that erased them.
- A lead that had found no room counted as tried, so full memory became a miss.

## What is given up, and what is left

- Keys from the middle of a put that follows a prefix, without `each_key`. So are those from the middle of an inherited chunk whose chain has gone, and of a chain from format 8 or 9.
- Of many forks whose parent has gone, a query that ends in an inherited chunk tries the first and the latest two.
- A session's keys before the chunk in which a search enters it are compared only by each chunk's first. That was so on the drives already.
- Adding a hint passes over the others of its key and kind. That is reckoned at 5 µs among 10,000 sessions that have adopted one prompt, and was not measured.
- A turn still makes two searches, one from where its session ends and one with the whole prompt. The first waits for a paused owner if it has no sampled key.
