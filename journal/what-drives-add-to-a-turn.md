# What the drives add to a turn

**Problem.** After [the last changes](small-chunks-on-disk.md), `harbor` with disks took 1.7 times the processor time of none, and `estuary` filled 32 cores.

## Method

A throwaway release build with frame pointers counted one message in 32 by the line that sent it. `perf record -a -g` ran during the timed part, and each of the nodes' samples went to the outermost module on its stack.
"Before" is `harbor --hosts 50` with 32 MiB of disk on a busy machine, and "after" the same on a quiet one. Each is one run, so only large changes of a share mean anything.

## The work on each chunk

No cost was over a sixteenth of the whole.

| cause | change | share of the nodes' time |
|---|---|---|
| Any turn changes its record's mark, and the holder looked each of its chunks up in two trees | A chunk that one record lists takes its use and pin from that record. Only new and shared chunks are touched | holders' marks: 6.2% to 3.1% |
| An owner hashed every record again for each holder | One checksum for each record and stripe, in the pass. A tag is their sum | calls served, small writes included: 4.0% to 2.9% |
| Parity was computed between any two ends of blocks, so byte by byte | Short runs are joined first | the writer: 3.3% to 1.3% |
| Each small write first read its page | The last page stays in memory until an erasure or a failed write | 1.1% to under 0.1% |
| Every host reported its prompts as read, to eight holders each | A turn reports nothing, since its record's mark says the same | not among the eleven most frequent messages of `estuary` any more. It was a quarter of the disk tier's |
| Padding and erasure counted as the drives' turnover, which hurries rounds | Only added records count | 0.81 to 0.73 messages a turn |
| With 128 owners, a round came about every 19 s | Every 40 s, which the two minutes for an erasure already allowed for | `estuary`: 3 to 4 messages a turn to 1.1 |

With those, `estuary` (seed 5101, 45 s, under the profiler) had a tail of 1,779 ms and took 3,407 µs a turn. **So they gained little.**
Sending, receiving and waking were over two fifths of the time, and half of the 24 messages of a turn came with the drives.

## The messages

| messages a turn in `estuary` | cause | change |
|---|---|---|
| 3.2 pings and pongs | Watched drives rest for three rounds of four, unless their writes are slow. On a busy machine all are, so load made more load | All rest. When one slows down, the quick ones are asked at once, which is what tells a straggler |
| | Neighbours pinged each other | The first of a pair sends its own report along, once its last ping was answered. That proves both ways, so the other does not ask |
| 3.2 for searches | 7% of turns rewind, and the copy's group was asked before its write and after | The write carries the claim, and a receipt from every holder is the answer. A repeated attempt and a large copy still ask first, so the [earlier objection](small-chunks-on-disk.md#what-is-left) is met |
| | A check asked its neighbour stripe after stripe | The questions leave together |
| 1.1 for marks | Holders that start together ask together. The p99 rose from 73 ms to 2.1 s for ten seconds, which I put down to that | Each has its own phase within the 40 s |
| | Making up for a late holder began with a census of all owners | Not for chunks that were used in the last 15 s. Even a freed one is then erased in time |

The reconciler's work without a fault is by design: a writer leaves out a holder that straggles, and its neighbour makes the fragment later. By reading, reports of different ages made false stragglers.

## The outcome

One run each on a quiet machine of 32 cores, with seed 5102, the count of messages and no profiler. The code was ea18d2a8, which has many other changes too. No turn failed, and no block was missed or wrong.

| | `tail_ms` | `p50_ms` | nodes' µs a turn | messages a turn | bytes a block |
|---|---|---|---|---|---|
| `harbor --hosts 50`, 15 s | 5.0 | 1.57 | 1,112 | 11.9 | 156 |
| the same with disks | 10.1 | 1.69 | 1,662 | 15.3 | 279 |
| `estuary`, 45 s: the run above | 1,779 | 40 | 3,407 | 24.1 | 293 |
| `estuary`, 45 s | 559 | 4.7 | 2,982 | 19.5 | 299 |

**All three goals are still missed:** 1.49 times against 1.2, 279 B against 220, and 559 ms against 50.

In `estuary`, pings and pongs fell from 3.2 a turn to 0.75, and searches from 3.2 to 1.5. Changes to the index of keys saved another message. The largest that remain are the writes, with 2.7, and the marks, with 1.65.
Marks probably rose because a holder's first period is now shortened to reach its phase. The two runs waited 54 and 70 s for their host's processors.

Its p99 was 846 ms in the first four seconds after the set-up, 17 to 39 ms for the next thirty, and then 254, 115 and 67. So the phases have not removed that second rise, and its cause is not established.

## Not done

| option | why not |
|---|---|
| Tiny batches linger for longer | It would help only toy blocks, and a crash would lose more |
| A rewind's copy joins its host's next batch | Copies of one part keep its group, so that forks share them |
| Hash tables for the holders' trees | A pass needs the order, and the trees are about 5% |
| Holders ask a few members, who ask the owners | A second way of learning the marks, for about one message a turn |
