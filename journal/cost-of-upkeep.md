# What upkeep costs a calm turn

**Problem.** `estuary` with `real_block_bytes` has a tail of 14 s on 32 cores, because [its nodes need 30 of them](threads-of-a-check.md#a-wrong-guess) and the replayer 7 more. A third of that time would have to go.

**It did not.** Four small changes remove about 4 of its 28 messages a turn, by arithmetic. On 16 hosts they save no processor time that shows. The profile has no large item.

## Where the time goes

This is one run of the first 20 s at 7672f9b3, sampled by `perf record -a` on 32 cores. The nodes took 4,417 µs a turn.

| % of the machine | own code | sending | waiting and receiving | other, in the kernel |
|---|---|---|---|---|
| control threads | 41.6 | 9.5 | 6.9 | 4.1 |
| threads that write fragments | 5.1 | | | 3.1 |
| `fringe`, which returns free pages | | | | 1.7 |
| the replayer and its clients | 14.2 | 0.6 | | 2.7 |
| idle | | | | 7.4 |

No function of a node's own has 1%. Copies of memory have 3.8%, searches of B-trees 2.5% and allocations 3.2%.

Call graphs of 36 hosts with 4 seats, after the changes, divide a control thread's 2,170 µs a turn:

| | µs |
|---|---|
| system calls of links and engines, and the runtime around each wake-up | 790 |
| engines' calls | 460 |
| the directory's messages | 180 |
| checks of new fragments with the next holder, at both ends | 140 |
| fetches for turns that change hosts | 110 |
| marks; the writer; looks at the drives | 50; 45; 35 |

By `strace` of 7672f9b3, a host without a seat waits 100 times a second for six turns: 57 waits end with a message, 24 with a timer and 7 with another thread. The other 12 only yield.

## What changed

| change | by itself | method |
|---|---|---|
| Writes no longer hurry the marks of 128 owners: one round in 40 s, where there were four | 4.0 messages a turn become 1.05 | Arithmetic. **Not run with that many owners** |
| | 3,284 to 3,171 µs a turn, with no miss and no more bytes written | One pair of 150 s on 16 hosts with 3 seats, each forced to one of those paces |
| A stream of small appends keeps to one group between two batches | The drives' pings, questions and small writes fall from 7,714 to 6,750 | The calm phase of `stories/dead_hosts.rs`, seed 0 |
| | Small writes fall from 2.35 and 2.42 messages a turn to 2.2 | Two pairs on 16 hosts |
| The end of a request leaves with its release | One of the six writes of an engine for each turn | `strace` before, and the code |
| A look at the drives looks up only the chunks that it names | Two lookups for each older chunk, at each look but a session's first | The code. They were 1% of the machine |

All four together took 4,400 and 4,347 µs a turn on 16 hosts, against 4,396 and 4,197. Each pair ran at the same time on a shared machine. The first change does nothing with so few owners, and the new build had frame pointers.

**The first two matter only with tiny blocks.** Real drives take half an hour for the 64th that hurries a round, and a real append fills a batch.

The prices:

- With more than 16 owners, drives that turn over within a minute keep freed blocks for longer, and may evict an idle session for them. Erasure within two minutes never rested on the early rounds.
- A session with small appends leaves its former group one turn sooner on a busy host.
- A rank that waits for a second lookup which rank 0 never makes gets its error up to 100 ms later.

## What failed

**A stack of freed blocks in front of mimalloc** ([patch](warm-blocks.patch)). Allocation is 4 to 6% of a control thread, and mimalloc hands out the rest of a page before a block that was just freed. So we guessed that short-lived blocks miss the caches needlessly.
In four pairs on 16 hosts it changed the time by 0, −10, −1 and +2%, and took 3 to 5% more memory. The one gain came with 5% fewer messages, which it cannot cause. The patch's unit tests were never run.

**Tending the heap's fringe after each second of work,** and not each 20 ms, gave −1% in one pair. That is noise, and a burst's memory would stay for longer.

**Four clusters at once,** to give the variants the same conditions, starved them all. Those runs say nothing.

## Looked at and left

The gains are estimates from the profiles.

| | gain | why not |
|---|---|---|
| Small batches wait for 3 s instead of 1 | 9%, and 1.8 messages | It lengthens the time for which an append has no second copy, and gains nothing with real blocks |
| The writer tells holders that a batch was whole, so that they check nothing | 5% | A new rule in repair, which again gains nothing with real blocks |
| Reports ride with writes, and groups that are only candidates are pinged less often | 2%, and a message | Any traffic cannot stand for a ping: what counts is its report of losses and tallies |
| A host without a seat drops its tick when its request is answered | 1.5% | Its lag is sampled at those ticks |
| Sweeps and ticks fall on multiples of 64 ms | 1.5% | Tokio wakes once more for each timer that crosses such a multiple, which is about half of the timers' wake-ups. It rests on the runtime's internals |

**What stands in the way.** Half of `estuary`'s messages are two commits a turn, which [the promises need](cost-of-a-turn.md#messages-by-kind-with-an-open-at-each-turn). All that is listed here would give about a quarter, and most of it only with tiny blocks.
Little of it applies to `harbor` by keys, where the drives have a fifth of the messages.
