# Why drains and repairs were slow

## The drains that had not ended

[On 25 machines](a-fleet-on-separate-machines.md#faults), three drains had not ended after a minute, and tiny chunks were blamed. I played the like on one machine:
`harbor`'s load by keys on 25 hosts in twelve racks, with `tensorkeel drain` for three of them at 4 s. Their turns went elsewhere, and no host joined.
Each figure is one run of a release build, on 32 cores with a load average of about 200. Times are rough, and many turns were late or missed.

| each host's drives | 03e07d48 | with packs, and [cheaper upkeep](what-drives-add-to-a-turn.md) |
|---|---|---|
| 32 MiB, as on those machines | not ended after 55 s | not ended after 55 s |
| 80 MiB | 38.5 s | 16.3 s |

**With 32 MiB the other drives are full,** since nothing is freed by keys. A drain evicts nothing unless it is told to, and all the while it said so and named `--evict`.
That is probably what happened on those machines too, although three hosts joined there. Their logs were not kept.

Tiny chunks were the second cause. Each took a read, a write and a check, on a thread at each end, and each write read and wrote a page for some 200 bytes.

## Packs

Chunks now take their steps together, in *packs* of up to 256 KiB of fragments, with one exchange of each kind for each holder.

| choice | why |
|---|---|
| A pass begins with single chunks, and doubles a pack only after a quick one | A slow drive reads a pack's fragments one by one. A fixed size could time out in every pass |
| A pack is consecutive chunks, of whatever groups | Packs by group would be fuller. But a full holder that refuses an old chunk is not asked again, so the order by age must hold |
| A write that is refused for room is halved until one fragment is | Otherwise one old chunk would keep the recent ones of its pack out |
| Not a wider window | It hides the waits, and saves no thread and no page |

## A drain's rate

In the simulator, one of twelve hosts was drained with nine seconds' worth on its drive, chunks of 192 KiB, and links of 1.8 times the drives' rate.
It went at **0.74 of its drive's rate** with 1 MB/s on two seeds, and at 0.81 and 0.78 with 3 MB/s. The goal is 0.7. There were no turns meanwhile, and no test holds the rate.

## Repairs before moves

`losses` wipes two of twelve hosts every 30 s, for 12 s each. Others stand in from 7 s on. When the two return, they take their places back, and a new pass begins with the most recent chunks.
Those have just been repaired. So the empty hosts were first sent what was safe already, and read each fragment back, while other chunks had no parity.

A pass now leaves its moves until its repairs are done. The table has the cluster above with 3 MB/s and no turns. It gives the seconds from the loss to the last repair.

| seed | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| in the order of use | 26.8 | 30.4 | 27.1 | 27.3 |
| **repairs first** | 25.8 | 24.5 | 24.4 | 26.4 |
| and makers by rendezvous hashing: not kept | 27.3 | 29.9 | its set-up ran out of memory | 29.5 |

A lost holder's share of the making falls to its neighbour, so I expected the last row to win. It wrote 13% to 33% more fragments as repairs, and I did not find out why.

By arithmetic the drives allow about 18 s. **So repair still takes most of the time between two wipes even without turns, to which it yields.**

`losses` and `losses-of-four` have not been run since these changes. One run before them, with `--shrink 8` on an overloaded machine, missed 0.43%. Nearly nine tenths of that came after the third wipe, much of it whole sessions.
That fits repair that falls behind. A turn that has fallen back may be unable to store such blocks again, so one session missed the same 4,500 in four turns.
