# Why keys cost twice what sessions do, and no longer

## The problem

`agents` by keys had tails of 3.6 to 6.2 s and missed up to 18,000 blocks, where sessions had 1.7 to 2.6 s and missed none. [We had blamed](memory-is-the-limit.md) chains that stay on a host which their conversation has left.

A session's turns run one after another. A conversation's requests by keys overlap: the longest takes 1.5 to 2.5 s to change hosts, and has a request every 0.75 s. That has two effects.

1. **A request overtakes its predecessor's put.** It takes that put's versions, and then has no chunk here to follow. So it began a chain of its own, and all the rest stayed at its former home as an only copy.
2. **Later requests check what has arrived so far,** with eight ranks each, on the two cores that the fetch needs. All of them wait for that fetch, and the longer it takes, the more of them come.

## What was tried

| | rule | |
|---|---|---|
| A | A put that has overtaken another goes on in the same chain | **Kept.** It moves the chain, as any put on a new host does |
| B | A search that has pinned nearly all of a large chain tells its home, whose copy is then a spare | Dropped. It lost more than it saved, probably where a conversation came straight back |
| C | Unless evictions are the rule, a reservation waits for departures and views to spare any chain | Dropped. Nothing showed |
| D | A chain that was used in the last 4 to 8 s is waited for as a session is | [A patch](live-chains.patch), with M |
| M | It also moves as a session does | The same |
| O | **A stream that joins a long fetch of its chain gives nothing until that ends** | **Kept.** It costs no message, and no pass over a byte |

For O, 32 full chunks must be here, and as many on their way. That is 256 MiB in `agents`, and 1 GiB on a real host. The stream is held for up to 3 s, or half of its time.
The price is that such a request's copies to the GPU no longer overlap the fetch. Where cores are ample, it ends later by that much. That was not measured.

## In the simulator

The patch has a story with the shape of `agents`. A link stands for the fetching cores, and a pause for a check. Here they are as slow as in a bad run: a link of 2.6 MB/s, and 300 µs for each block.
Each build draws other schedules, so only rows of one group compare.

| | seeds that lost blocks | lost blocks | chains at the end, for 24 conversations |
|---|---|---|---|
| before | 4 of 4 | 282 to 3,901 | 29 to 39 |
| A | 4 of 4 | 58 to 1,512 | 25 to 32 |
| A, B | 2 of 4 | 507; 6,425 | 24 to 36 |
| A, B, C | 2 of 4 | 3,024; 6,466 | 24 to 32 |
| | | | |
| A, D, M | 3 of 10 | 218 to 2,007 | 24 to 27 |
| A, B, D, M | 5 of 10 | 22 to 3,968 | 24 to 29 |

With the patch's milder settings, A alone lost blocks in two seeds of six. With D and M, none of the eight seeds of that build did.

**The simulator misled us.** It has no processors, so a move costs a check nothing, and a check costs a fetch nothing. It favoured M, and could not show the second effect at all.

## On 32 cores

Each cell is one run in a release build of 16 units: `tail_ms`, and the missed blocks. A seed's variants ran one after another, from one binary with switches. No turn failed, and no block was wrong.

| first machine | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| before | 17,536; 135,025 | 4,059; 2,620 | 5,430; 5,560 |
| A, D, M | 7,730; 19,122 | 8,906; 15,140 | 9,595; 18,399 |
| A, B, D, M | 11,944; 40,775 | 6,329; 6,798 | 4,798; 3,470 |

In the two better runs before, the slowest requests hardly waited to put. They waited 3 to 4 s for their blocks, which is what pointed to O.

| second machine | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| A | 4,133; 2,070 | 3,144; 880 | 9,498; 20,562 |
| **A, O** | **2,251; 490** | **2,148; 300** | **4,097; 2,730** |
| A, D, O | 4,393; 3,886 | 2,451; 300 | 2,961; 730 |
| with sessions | 2,538; 0 | 2,513; 0 | 4,545; 0 |

**With O, keys have the tail of sessions.** It beat A alone on all three seeds, and on two together with D. D shows no gain, so the simpler code stays. A by itself was not timed against the code before it.
The machines' speed varied within a sitting: the nodes took 106 to 160 ms a turn, and the tail goes with that. During seed 1 the second machine's cores waited 202 s for their host.

| the slowest 1%, ms | wait | queue | resolve | check | append |
|---|---|---|---|---|---|
| A, seed 2 | 3,144 | 5 | 2,122 | 672 | 346 |
| A and O | 2,148 | 4 | 1,505 | 519 | 118 |
| with sessions | 2,513 | 1,177 | 978 | 266 | 64 |

## Spares for the longest sessions, on paper

The longest sessions make the tail, so idle memory could hold their spares. A model without contention gave these mean tails for six seeds.

| spares by last use | the longest kept first | and copied at 200 MB/s | at 500 MB/s |
|---|---|---|---|
| 1,326 | 1,251 | 1,067 | 1,019 |

That was not built. It gains only because eight hosts can each hold the same two sessions, which a fleet cannot, and it takes the memory of the standbys that a crash needs.

## What stands in the way

- **The goals of 1.5 s and of twice the floor are still missed,** now for [the same reason](memory-is-the-limit.md#what-stands-in-the-way) with and without sessions.
- **A request misses what its predecessor has yet to put,** once that takes over a second. That is ten blocks each time.
- **A crowded host still evicts a live chain** unless a peer has a third of its memory available. An independent tester (a model) saw 56 of 820 turns miss at 75% full, and none with sessions. The patch is meant for that, but its moves cost `agents` more than they saved.
