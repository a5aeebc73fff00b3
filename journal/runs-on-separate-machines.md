# Every run on separate machines

Virtual machines with 4 GiB a core, one node each, and three etcd members on machines of their own. Their traffic goes through tunnels that use
their own cores, a round trip takes 1 to 2 ms, and processors differ by up to a factor of two. Each figure is **one run**. The nodes had default
settings and no certificates. Every machine ran

    tensorkeel node --insecure --initial-hosts N --etcd-endpoints .. --memory .. [--link-rate ..]
    tensorkeel bench-share trace.jsonl --host H --machines .. --salt S --part H.json

and `tensorkeel bench-merge` joined the parts. [bench/README.md](../bench/README.md) says how that differs from a replay on one machine.

## A working day from disk

`generate.py workday` on 16 machines of 4 cores, each with the cache on its own disk. Every node had the trace's limits:

    --memory 448MiB --link-rate 195312500 --cache-disk 2GiB --cache-disk-rate 109375000

`wire_ms` is the tail that `model.py` gives for reading idle sessions at the link's rate, unpacked. *Wear* is bytes written over bytes appended. No turn failed and no block was wrong.

| | seed | `wire_ms` | `tail_ms` | over `wire_ms` | `p50_ms` | `miss_ratio` | wear |
|---|---|---|---|---|---|---|---|
| sessions | 1 | 772 | 589 | 0.76 | 4.8 | 0 | 1.02 |
| | 2 | 643 | 538 | 0.84 | 4.7 | 0 | 1.02 |
| | 3 | 679 | 583 | 0.86 | 5.2 | 0 | 1.02 |
| `--by-keys` | 1 | 772 | 635 | 0.82 | 12.1 | 0.0000003 | 1.02 |
| | 2 | 643 | 600 | 0.93 | 12.8 | 0 | 1.02 |
| | 3 | 679 | 651 | 0.96 | 14.1 | 0.000001 | 1.02 |
| the aim | | | | 1.5 | | 0.001 | 1.4 |

Later runs of seed 1 were slower: 627 and 668 ms with sessions, and 736 by keys.
Without disks, seed 1 with sessions has a tail of 8,966 ms and a median of 5.5 ms, and misses 7.8% of its blocks.

The tail can be below `wire_ms` because bf16 travels packed.
A node took 0.12 to 0.17 cores, and 210 to 270 MB of memory beside its arena. Without disks that was 64 MB.

### A machine destroyed

`generate.py workday-faults` with the same limits, one etcd member and `--verify all`. One node was killed at 40 s for 10 s, and one was frozen at 90 s for 20 s.
The host that the trace wipes at 65 s was destroyed instead, machine and disk, and never came back. No turn failed and no block was wrong.

| | seed | `tail_ms` | over `wire_ms` | `max_ms` | `miss_ratio` |
|---|---|---|---|---|---|
| sessions | 1 | 745 | 0.96 | 1,602 | 0.000013 |
| | 2 | 715 | 1.11 | 1,338 | 0.000002 |
| | 3 | 747 | 1.10 | 3,296 | 0.000012 |
| `--by-keys` | 2 | 757 | 1.18 | 1,654 | 0.000002 |
| the aim | | | 1.4 | | 0.002 |

The destroyed machine's own record went with it, so its turns before the fault are not counted, nor is the one that was under way.
Its fragments had been made again about 20 s after it went. Had its neighbour been frozen before that, [whole sessions would have been missed](losing-hosts-and-racks.md#when-to-repair).

### Power loss, and stopping the whole cluster

The load was `workday` with `--verify all`. The replayer dies with its machine, so a second client on every host appended, truncated, freed, put and dropped, and read what the others had stored.
It kept a record of every call where power loss could not reach it. **In no run was a block wrong, and nothing that had been freed or replaced came back.**

| fault | what the clients saw |
|---|---|
| One host loses power, and is back with its disk after 10 s | No turn on the others failed, and 38 blocks were missed. The tail was 823 ms and the longest wait 2.0 s. By keys: 37 blocks, 840 ms and 2.5 s |
| All hosts and etcd lose power | Every session and key was a miss. The same trace then ran on the old disks with a tail of 572 ms, and 656 by keys |
| All nodes get SIGTERM, etcd stops, and all start again | All 896 sessions and 299 chains of the second client were whole. Its 384 freed sessions and 235 dropped chains stayed so |
| Stop, start, free or rewrite two sessions in three, lose power, start | Every session and key was a miss |

Within half a minute of the start that followed power loss on all hosts, the cache's files held only zeros.

After the stop, the engines waited until all nodes were up, and no turn missed a block.

Power loss here drops what was written without fsync, but keeps direct writes and tears no page. [The journal](disks-on-separate-machines.md) has every run.

## Faults

Eight machines of 4 cores, nodes of 2b3731b. The load was `generate.py turns --shrink 32 --seed 4` with a move after one turn in fifty, replayed with
`--verify all`, while one host published a version of four shards about twice a second. From 2 s on, one clock was an hour ahead, one a day behind,
one jumped by 30 s every 2 s, and an etcd member's was 10 minutes ahead.

| from | fault | longest wait | a bystander's | blocks missed |
|---|---|---|---|---|
| 5 s | An owner frozen for 20 s | 1.5 s | 0.47 s | 96 |
| 30 s | Two hosts and an etcd member partitioned from the rest for 10 s | 12.7 s | **10.6 s** | 460 |
| 46 s | A machine destroyed | 1.05 s | 0.38 s | 46 |
| 52 s | The node whose clock had gone back a day killed and restarted | 1.0 s | 0.17 s | 177 |

Of 5,370 turns, **none had a wrong block, none failed, and no session lost an acknowledged block from its list**. Eight were abandoned on faulty
hosts, and 5 of 92 moves failed. The destroyed machine's own record went with it. The two partitioned hosts were both in one shard's group, so that
shard waited for them, as [promises.md](../docs/promises.md) says it must. This load checks bytes and lists; it is not `tensorkeel check`'s judge of order.

**Power loss.** The seven hosts that were left then lost power together, under `harbor --hosts 7 --load 4` and publishes in an unbroken loop, and all of
etcd did a second or so later. A file that each host had just written without fsync was lost. Before any node started again, the disks were searched for the
SHA-256 of all 420 shards of the 105 acknowledged versions:

- **None was lost**, and after the restart `tensorkeel rollout` loaded all 105 versions.
- 376 were on two disks, those of the last 37 versions among them. 44 were on one. They are of versions from before the machine was destroyed, which was
  just over `repair_after` earlier. About 40 s after the restart repair was under way and 12 were left; its end was not waited for.

## Every call judged

Eight hosts of 2 cores and three members of etcd ran dde8fd1. Unlike the other runs here, these had certificates, and each node had 1 GiB of cache disk.
The client and the judge were [the throwaway ones](bugs-found-by-checking.md#a-client-of-its-own-across-real-partitions), unchanged. Two clocks were 11 hours off in opposite directions,
one jumped by 30 s every 2 s, and an etcd member's was 10 minutes ahead. Runs 1 and 2 took about 12 minutes each, with these faults in turn:

1. Partitions of 12 to 20 s: etcd from all hosts; two hosts, and then four, with one member of etcd; one host in each direction; one pair, one way.
   Run 1 cut etcd off twice. Run 2 instead left one host alone with two of its members.
2. Pauses of 20 s: a node with its client, a node without it, and later all of etcd.
3. Power loss of a host that was cut off, and of one that was not.
4. A machine destroyed and replaced.
5. SIGTERM to every node and to etcd, and a start.
6. Power loss of all hosts, and then of etcd. The disks were searched for every saved shard before the start, and again at the end.

| | run 1 | run 2 |
|---|---|---|
| memory of a node | 96 MiB | 24 MiB, so more blocks came from disk |
| calls | 423,598 | 449,461 |
| blocks compared | 1,172,662 | 1,223,926 |
| blocks missed by reads and resolves | 53,554 | 59,196 |
| sessions put in order | 8,889 | 9,855 |
| changes refused as `Moved` | 28,909 | 30,719 |
| moves whose target was probed | 5,399 | 4,235 |
| versions saved, and loaded at the end | 1,970 | 2,139 |
| reads while only etcd was away, all confirmed | 6,042 | 4,036 |
| **violations** | **0** | **0** |

The judge allowed lists to be lost only at the power loss of all. It found each of 13 violations that were planted in the record of run 1. The order between hosts was known to within 25 ms.
It counts misses of cache blocks, but does not judge them. Nor does it see tokens, turns, streams, aliases, deletes, drains or erasure: `tensorkeel check` has all of those but aliases.

### An owner alone, and then without power

**Run 3 failed.** It was aimed at [an owner that goes on alone](fencing.md), which the documents then allowed only in a cluster of two.
One host and all of etcd were cut off from the other seven. After 4 s that host had issued its four shards without backups. After 18 s it lost power, and the partition ended.
When it was back, the four shards began empty, although their former backups had never stopped.

Among 47,768 calls the judge found 13 sessions whose lists were lost, and 2 calls that missed a pinned session of such a shard on its home. No byte was wrong and no weights were lost.
So a partition and one crash could lose lists. Since 04f3b44 such an owner waits, which leaves its shards unavailable for as long as the partition lasts.
[The semantics](../docs/semantics.md#failures) say when an owner still goes on alone.

### Again at eedd9e1

Eight new hosts and three members of etcd ran eedd9e1, with 24 MiB a node and the same client, judge and wrong clocks.

**The faults of run 1 broke no promise.** Its 436,144 calls compared 1,195,675 blocks, and missed 55,874. The judge put 9,473 sessions in order, probed 3,996 moves, and saw 29,351 changes refused as `Moved`.
All 2,112 saved versions loaded at the end, and all 6,077 reads while only etcd was away were confirmed. It found each of 13 violations that were planted in this record.

**The faults of run 3 failed again**, since eedd9e1 is older than their fix. The same four shards began empty. Among 54,753 calls, 13 sessions had lost their lists, and one call missed a pinned session on its home.
The judge files five of the 13 under *Moved*, because a move had last given them a home.

### With the fix, at 04f3b44

Eight new hosts and three members of etcd ran 04f3b44 for 13 minutes, with 24 MiB a node and the same client, judge and wrong clocks. They had the faults of run 1, but for the pause of etcd, and these:

- The faults of run 3, on two hosts in turn: only that host reaches etcd for 18 s, and then it loses power.
- A second stop of the cluster. One node then started first, reached only etcd for 15 s, and lost power before the others started.

**No promise was broken, and no node's log has a shard that was issued without backups.** The judge allowed lists to be lost only at the power loss of all.
The 488,715 calls compared 1,321,348 blocks, and missed 63,242. The judge put 11,019 sessions in order, probed 5,036 moves, and saw 32,572 changes refused as `Moved`.
All 2,077 saved versions loaded at the end. It judged 2,746 reads while only etcd was away, and all were confirmed. That is fewer than before, as one host missed a peer in one heartbeat of the second outage.
It found each of 13 violations that were planted in this record.

## Turns on capped links

The traces are shrunk until the machines can carry their links, so transfers take as long as at full size. Each node had the trace's `--memory` and `--link-rate`, and a `--spare-rate` shrunk alike.
No block was wrong or missed, and no turn failed.

| seeds 1, 2, 3 | machines | links | `tail_ms` | over the floor | goal |
|---|---|---|---|---|---|
| `samples --shrink 4` | 24 of 2 cores | 78 MB/s | 386, 322, 314 | 1.03, 1.10, 1.29 | 1.5: met |
| `turns-capped --shrink 16 --set contents=bf16` | 8 of 4 cores | 156 MB/s | 419, 379, 417 | 1.24, 1.21, 1.34 | 1: **missed** |

Packing saves its quarter of the bytes here too. But the fetches in the second row's tail take a fifth to a third longer than on one machine, and the cause is not established.

## Hundreds of machines

One core each, shared by the node, the replayer and the tunnels. Unless it says otherwise, all of this is one binary, with the transport of 58cceb7, on one set of 403 machines.

### The network, alone

With no node running, each host sent 40 UDP packets of 8 bytes a second to hosts at random, which is about how often Harbor's load has it call an owner.

| hosts | round trip, median | p99 | lost | pairs that never answered |
|---|---|---|---|---|
| 25 | 1.2 ms | 2.4 ms | 0 | 0 |
| 100 | 1.7 ms | 4.0 ms | 0 | 0 |
| 400 | 1.4 ms | 32 ms | 1.6% | 1,143 of 79,304, nearly all with one of ten machines |

So at 400 **the network loses links by itself**. Which machines suffer changes from minute to minute, and the worst lost most of theirs. The first packet to a peer after half a minute takes about 25 ms.
Nodes go around dead links [through a third member](dead-links.md). Before they did, set-up failed on 15 of 100 hosts and on 136 of 400.

### Harbor's load for each host

`generate.py harbor --hosts N`. At 400 that is 60.6 million live blocks, and 255,000 created and 262,000 freed a second.

![Waits and processor time against hosts](harbor-against-hosts.svg)

| hosts | `tail_ms` | `p99_ms` | `p50_ms` | `max_ms` | cores a node | overhead a block | wrong, missed, failed, takeovers |
|---|---|---|---|---|---|---|---|
| 25 | 30.2 | 15.6 | 3.1 | 230 | 0.0248 | 276 B | 0 |
| 100 | 19.0 | 11.0 | 3.0 | 236 | 0.0253 | 275 B | 0 |
| 400 | **84.8** | 13.8 | 3.1 | 527 | 0.0257 | 345 B | 0 |

A node's processor time at 400 is 1.04 times that at 25, within the aim of 1.25. **The tail is 2.8 times, and misses the aim of 2.** The run at 25 was a slow one: with the
first version of relays, the tail was 14.4 and 15.4 ms at 25 and 15.5 at 100, against which it is 5.5 times. Overhead counts the binary on every machine. At 400, links took about 4,300 relays, set-up included.

Of the 4,788 slowest turns at 400, 1,404 took over 150 ms. Of those, 1,027 spent 190 to 240 ms in `resolve`, which is too short for a relay and is the length of TCP's least timeout. Without them
the tail would be 39 ms. A few such turns occur at 25 and 100 too. The network's packets of 60,000 bytes are suspected, and **the cause is not established** at this size.
At 25, [lost packets](lost-packets.md) give stalls of that length, and a shorter timeout ends them.

There were two more whole runs at 400, with more dead links, and neither had a wrong block or a failed turn:

- With segments held to 8,960 bytes, those turns halved, to 512. The tail was still 120 ms, one turn took 10.6 s, and 4,845 blocks were missed. Ten hosts' records were lost before they were collected.
- With an earlier commit, the tail was 1,518 ms, of which 1,325 were waits in the queue, where the replayers' own notices were stuck at dead links. Apart from the queue it was 200 ms, and 1,959 blocks
  were missed. The records of six hosts, all with many dead links, could not be collected.

### Faults at 400, under that load

Ten machines were destroyed at 4 to 6 s, an owner was frozen from 6 s for 20 s, and etcd was partitioned from all hosts from about 15 s to about 30. Some twenty machines had dead links meanwhile.

- **No block was wrong in 473,341 turns, and no session lost an acknowledged block from its list.** That is 387 hosts' records. Three more, all with dead links, had not finished when they were collected, and had reported no wrong block.
- **1,188 turns failed**, in 219 sessions. Two of the ten machines were the owner and a backup of four shards, which stay unavailable until one returns, as [promises.md](../docs/promises.md) says. Nearly all
  hosts' first errors name those shards. The machine of their other backup was later seen fully busy. The likely cause is that every waiting host asked it
  about each shard 17 times a second. They now [back off](fencing.md#asking-about-a-shard-that-stays-down), which has not been run at this size.
- Of the 454,246 bystanders' turns in other sessions, 168 waited over 1 s. There were 40 takeovers, and 0.4% of blocks were missed. Bystanders missed 10,539, which includes turns just before the trace's time for the fault.

### A rollout to 300 machines

`generate.py rollout`: 125 MiB, links held to 12.5 MB/s by `--link-rate` alone, a floor of 10.5 s. No byte was wrong.

| | last host | over floor | feeds that failed | most that a host sent |
|---|---|---|---|---|
| feeds take no relays | 28.9 s | 2.75 | 43 | 1.60 copies |
| they do (58cceb7) | **12.4 s** | **1.18** | 0 | 1.50 copies, the publisher |

The second meets the aim of 1.4. **The network was kinder in it**, by the count of control links that took a relay, so these two runs do not show how much of the gain is the relays'.
