# One index of keys

[One sparse index](sparse-index.md) has since finished this.

**Problem.** A put's writer pushed a hint for each key, once. Each way of losing that had its own cure: every holder scanned its memory, every owner
[read all of its chains from the drives](bugs/one-death-reads-every-chain.md), and a sweep committed in every shard to learn which chains had ended. Named sessions have [a second index](prefix-index.md) and a second search.

The plan was one index, derived from committed records. Its publisher was to be built first, and given up if `harbor` lost more than a tenth.

**Outcome.** The publisher serves chains. It mends the death and the sweep, and costs about 27 bytes a block. Its first build failed on the tail, and was changed.
Named sessions keep their own index, and cold keys are not sparse: see the last section. So the module did not shrink.

## The design

- A put brings a fingerprint of 48 bits for each key, in the commit that it makes anyway. The shard keeps them by position, beside the records, so no reply carries them.
- Every 350 ms the owner compares a snapshot of them with the last. Snapshots share what has not changed, so applying an entry needs no hook. Additions and removals go through the four forwarders.
- Both sides keep a sum of digests for each pair of shards. The owner sends each other owner their total in the same stream, so hints that are under way cause no mismatch.
  If that differs, it sends the sum of each pair. A pair that differs is stated again, and what that leaves out is dropped.
- A link lies in the same shard as its key's hints. So the sweep asks only about links whose chain has no hint there, and in a calm cluster about none.
- Checks follow a change of shards or a gap in the parcels' numbers, and then thin out to one in 38 s. An epoch fences a deposed owner.
- Hints that must be there at once are still pushed, into a table of their own that forgets them in seconds. In the main table they would spoil the sums.
- An heir's inherited keys are logged only once a host has them through it alone. Otherwise each key of a prompt would have a hint for every conversation.
- The keys of chains from format 9 are read from the drives once.

## Measurements of the first build

A quiet machine of 32 cores, old and new in turn, with seeds 41 to 43.

| `harbor --hosts 200 --by-keys`, with disks of 32 MiB | pushed hints | the publisher |
|---|---|---|
| `tail_ms` | 37, 45, 36 | **57, 133, 117** |
| median, ms | 2.3, 2.8, 2.6 | 2.5, 2.3, 3.5 |
| µs of the nodes a turn | 2,125, 2,397, 2,242 | 2,149, 2,078, 2,295 |
| messages a turn | 19.6, 19.5, 19.9 | 19.7, 20.3, 19.9 |
| bytes a block | 356, 352, 356 | 382, 382, 382 |
| misses, failed turns and takeovers | 0 | 0 |

A change of two lines had appends to named sessions publish their keys too. Nothing searched them, and forks did not publish what they inherit. So this is the least that one index costs.

| `harbor --hosts 100`, with sessions | two entries a session | every key |
|---|---|---|
| `tail_ms` | 3.7, 3.9, 4.7 | 4.9, 4.1, 4.8 |
| µs a turn | 732, 767, 824 | 932, 799, 924 |
| messages a turn | 8.2, 8.3, 8.1 | 8.9, 8.9, 8.9 |
| bytes a block | 170 | 243 |

One death among ten hosts with 1.5 million put blocks, at a fiftieth of the load and without repair. These are counts from one run each, over 30 s and with the turns' own traffic.

| | 765fa00e | the publisher |
|---|---|---|
| read from the drives | 740 MB | 8 MB |
| sent | 269 MB | 22 MB |

Its processor time was not measured. Each owner still passes once over all of its fingerprints, in memory.
In the simulator, the hints of a freed chain are gone within a second. The documents allow the sweep three minutes.

## The index is not what a turn costs

All 400 hosts ran once with the publisher. No turn failed and no shard was taken over, but the median was 2 s, the tail 20 s, and 2.6 million blocks were missed.
The nodes took 1,811 µs a turn, which is 29 cores at that load. The old hints were not run beside it, so the lack of failures may be owed to other changes.

Profiles at 25 and 50 hosts, of a lightly optimized build on a busy machine, are flat. The index's own functions have under 1% of the samples, the rest of `prefixes` 2%, the directory 4%, Tokio 11% and the kernel 19%.
Most of the rest is library code that was not traced to its callers. Batches of hints are under one of a turn's twenty messages. So **no index can bring a turn to 600 µs and 8 messages**.
That needs fewer round trips. A turn by keys has a lookup, the link's commit and the append's commit, and then its writes to the drives.

## The first build's tail

| suspect | evidence |
|---|---|
| Restatements that feed on overload | Two in a whole starved run of 50 hosts, in which one shard was moved |
| Hints of the set-up that are still under way | In that run the index's share fell from 4% to 0.7% as the set-up ended, and stayed there |
| All owners check at once, since they started together: 65,000 sums through each forwarder | Not tested. It grows with the square of the shards, so 50 hosts would not show it |
| The sweep of links, whose pause no longer counts hints, now falls within the run | Its share does rise during that run, to about 0.5%. Not tested further |

Both of the last two were removed, and so was a third: forwarders decoded and encoded every hint, and now pass parcels on as bytes.

The checks were first only spread over time. The simulator then showed what they cost, at 260 hosts with four chains each:

| | idle, for a host and a second | one owner's death |
|---|---|---|
| A sum for each pair of shards | 1,500 B | 31,000 messages, 81 MB |
| A total for each pair of owners | 112 B | 13,800 messages, 7 MB |

## As it was merged

`harbor --hosts 200 --by-keys` with disks, for 16 s, old and new in turn with seeds 50 to 52. The new build also has an hour of other changes, such as fewer pings, so its gains are not the publisher's alone.

| | pushed hints (ae6fa075) | the publisher (99fbece7) |
|---|---|---|
| `tail_ms` | 3,663, 16, 16 | 16, 50, 18 |
| µs of the nodes a turn | 2,859, 2,252, 2,249 | 1,985, 1,994, 2,010 |
| messages a turn | 23.4, 20.6, 20.6 | 18.3, 18.6, 18.2 |
| bytes a block | 480, 380, 378 | 409, 412, 409 |

The 3,663 was the machine's first run, and may be owed to that. The 50 is unexplained, so the first build's fault may not be wholly gone. Which of the three changes helped was not measured.
`bench/death.py` gave 3.2 s of processor time for one death among 50 hosts, and no read. At 16 hosts, most of such time was the reconciler's. `archive` was not measured with the publisher alone.

## Wrong turns

- The first build forgot each snapshot after its round, so every hint arrived by a restatement. Every test that was run passed, while the nodes sent six times the bytes. A loop that converges hides its own bugs, so a story now bounds the bytes.
- A publisher at first went round a forwarder that was silent for 500 ms. Its parcels would then overtake each other and count as lost, just when the machine is slow. That was wrongly blamed for the bytes above, and changed all the same.
- With the totals, the epochs seemed needless: a node could believe only the owner that its own map names. An existing test showed that a node which has missed a takeover then believes the deposed owner, and drops a young chain's hints. Totals now carry the epochs.

## What was not built

By arithmetic, for each block:

| | bytes | a death | a cold key from the middle of a chunk |
|---|---|---|---|
| Pushed hints, as now | 18 | reads the drives | found |
| The publisher | 36; measured about 45 | a pass over memory | found |
| Hints copied to one backup, and pushed deletions | 36 | nothing, unless both are lost | found |
| The publisher, with one key in eight for idle chains | 5, once idle | a pass over memory | found only if the query also has a sampled key |

Only the last can fit in 32 bytes a block, and it weakens a promise. Even no index at all would leave `archive` at about 120 of its 139 bytes.
Named sessions should keep an index that costs by the session: every key adds a fifth to their turns, and 73 bytes to a block.
