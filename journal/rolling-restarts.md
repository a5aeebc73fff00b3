# A rolling restart that misses nothing

    bench/generate.py turns-rolling --seed N [--shrink 16] | tensorkeel bench - --json

Each of the eight nodes of `turns` is stopped with SIGTERM and started again 2 s later. All figures are from a very busy machine.

## The problem

It failed no turn, but missed 0.11% of blocks although seven hosts have room for everything. We suspected the drain. But most misses were of a whole idle
session, on the host of its last turn, which had not been the one restarted. Adding up the turns by host showed why. The router fills a host to 85% by its own count,
and does not count what it redirects: single hosts reached 98% to 102% before any inherited session, while others stood at 60%. A full host evicted, and never looked at the others.

## What was tried

| blocks missed, scaled by 16 | seeds | |
|---|---|---|
| as it was | 1, 2, 3 | 2,166, 704, 440 |
| a nearly full host moves its idlest sessions away, and an open waits for that | 1, 2, 3; then 3, 4, 5, 6 | 0, 0, 21; 54, 428, 0, 0 |
| reservations wait too; fetches under way and spares that become homes are counted (4497365) | 3, 4, 7, 8 | 0, 0, 0, 0. **At full size, seed 1: 34** |
| when eviction is near, heirs may be left with half the margin, and more sessions are candidates (898ea39) | 1 to 6 | 0 each. At full size: 0 on seeds 1 to 3 |

A restart of all eight makes 20 to 80 such moves. Plain `turns` makes none on seeds 1 to 3, scaled. The cause of the 34 was not logged, and the last row's change was
reasoned from the cluster being 86% full just then. A host now logs when it finds no taker, and when a turn gives up waiting.

Not built: leaving the session at home and parking its bytes elsewhere. That would spare its engine a `Moved`, but needs a new kind of copy that another node must not evict.
A move needs no new protocol, and what it leaves behind is a spare, so a session that comes straight back fetches nothing.

## What went wrong

- **Room was overestimated.** A prompt counted as evictable once for every spare that listed it, which drains and moves believed too. Each holder now counts its share.
- **Room goes without an append.** A fetch reserves only as it goes, so two opens were both told that there was room. And a session that is opened where its spare lies fetches nothing, yet makes all of it dear.
- **The busiest session was sent away**, being the only one small enough to fit elsewhere. The most recently used quarter now stays.
- The drain asked "have you a quarter of your memory to spare?", and took any holder if nobody had. It now asks for the number.

Turns on a host that is stopping wait up to 3 s. That is the replayer's router, which redirects only a second after the node has gone.

## A source without shards was given up too soon

`a_rolling_restart_under_load_misses_no_block` failed once on a crowded machine, with 161 of 170 blocks, and then passed 87 times. A fetch waits half a second for a silent source, but only 0.1 s for one that
the cluster has deposed, and it took every node that owned no shard for that. In a rolling restart two kinds of healthy node own none: the one that drains, and the one that has just come back.

Stopping the test's nodes at random for 150 ms, which is too short for a takeover, brought the same failure in 8 runs of 60. Now a node counts as deposed only if this life of it was seen to lose a shard and it
does not drain (`Topology::is_deposed`). Under the same stops the unchanged test then passed 60 runs of 60.

**A node that is starved is still given up.** `the_authority_is_replaced_in_three_rounds_without_a_miss` once missed a block, unoptimised and at a load average near 200 on 14 cores. Nothing said why, so a fetch now logs when it
gives a source up, and a test that panics prints its nodes' logs. With 14 copies of the test on two busy cores, 12 runs of 42 failed, and in each the source had lost its shards to a takeover.
We then tried waiting the full half second whenever the fetcher's own ticks were late. 7 runs of 28 still failed, four of them after that full half second. So the sources had really stood still, and the miss is one that [the promises](../docs/promises.md) allow. We kept both the test and the rule: waiting longer still would lengthen every turn that meets a paused host.

## Where the 1.9 s went

The slowest 1% spent 1,256 ms in retries and 673 ms queued behind them, and only 20 ms fetching. Every turn that met a stopping host ended 2.4 s after the signal, whenever it had come.
A draining node refuses opens, and the replayer's router redirects a second after the node has exited. So the stop itself took 1.4 s.

We guessed at the sessions' bytes. But the logs showed the node's backup seats changing hands 1.2 s after its shards, and the exit just after that. An owner changes a whole group only for a peer
that has answered for four leases, so that a flapping one causes no handovers, and a draining backup still answered. It now counts as missing (3f507cc).

| `tail_ms`; no block was missed | usual rule | `--announce-stops` |
|---|---|---|
| before, half the size on 8 cores | 1,964 (seed 1) | 80, 69 (seeds 1, 2) |
| after, the same | 865, 903, 977 | 79 (seed 1) |
| after, full size on 32 cores (718c59e) | 1,084 (seed 1) | 240, 54, 147 |

What is left under the usual rule is the router's second. To go on serving opens during the handover would save only the rest, and was not built.
With announced stops the tail is mostly fetches: 155 of the 240 ms. Why the three seeds differ so much was not looked into.

## A drain that settled for a spare

A former home keeps its copy until the new one has fetched everything. If it was drained meanwhile and the new home was silent or full, another node took the copy, but as a spare.
That could be evicted, and a second drain left it behind. Waiting for the home would let one dead host block every drain. Moving the session would supersede the handle of a host that was only slow.
So the taker now commits `StandIn`, and is needed just as the sender was until the home has settled (523161d).

## The last moment of a stop

A node acknowledged appends until its process ended, so those after the flush were never written. It now refuses new blocks once it has left the directory, and reports those under way as `Unconfirmed` (d52e5b3).

The test of the flush (fb24ec2) passed without its fix: 4 s of writing fitted into the old limits, and it would have passed with no append acknowledged. The new one holds the handover up until its append of 7 s is acknowledged.
Our first versions of both tests passed without their fixes too. The ballast that fills the other hosts was being written to slow drives, which held up the handover and then occupied the drive under test.

## Nodes that start late

After a stop of the whole cluster, starts 0.7 s apart had [cost 38,121 blocks](disks-on-separate-machines.md#with-faults). A search now goes on while a member that it lacks has not answered since this node started.

- Waiting for any holder that is down would make every ordinary crash slow. So only a node that starts with saved shards waits.
- Waiting only for members marked as stopping fails when etcd was stopped first.
- The wait ends 10 s after the last start, which is about what recomputing a long context costs. The price: if a host was dead before the stop, a turn whose blocks are really gone waits that long too.
