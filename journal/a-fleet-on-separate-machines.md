# Is the tail flat on separate machines, by keys and with disks?

## The question

On one machine, `harbor` by keys with disks has a tail of seconds at 400 hosts and of milliseconds at 50. All hosts there share 32 cores and one drive, so that
run cannot tell a layer that grows with the cluster from a machine that is full. The last run on hundreds of machines had no disk tier, and its tail grew from 30 ms to 85.
Nor can one machine partition a real network, or lose what the groups' drives had not synced.

So: with a core and a disk for each host, are the tail and a node's work flat from 25 hosts to 200, and is every answer right through turnover, a partition and power loss?

200 is the smallest cluster that answers it. It is over the 128 hosts that keep the directory, and under the 256 at which this network loses packets by itself.

## Calm

Every machine had one core, and etcd one member. The nodes were a release build of b099089b, in twelve racks, with `--memory 16MiB --cache-disk 32MiB` and no certificates.
The trace was `generate.py harbor --hosts N --seed 1 --by-keys --set host_disk_bytes=33554432`. Each row is one run, and none had a wrong or missed block, a failed turn or a takeover.

| hosts | turns | `tail_ms` | of it resolve, append | `p50_ms` | a node's µs a turn | messages a turn | bytes a block | read from a drive | `owner_skew` |
|---|---|---|---|---|---|---|---|---|---|
| 25 | 29,786 | 73 | 32, 38 | 9.4 | 1,804 | 19.3 | 562 | 2.1 MB | 1.24 |
| 200 | 239,307 | 203 | 84, 114 | 9.7 | 1,843 | 19.1 | 587 | 3.4 MB | 2.34 |

**The work and the median are flat, and the tail is not.** It grows 2.8 times, as it did without disks from 25 to 400. The cause is not established.
One suspect is the slowest machine: a turn waits for an owner and its backups, and 200 machines have slower ones among them than 25. At 200 the logs have five changes of a host's health,
and the replayer's own worst lag was 173 ms against 49. Another is that the busiest owner has twice the share of the directory. Neither was tested apart.
A node took 0.07 cores, so 400 of them would take 29. That is why they fill one machine.

## Faults

Eight hosts also ran clients that raced for the same sessions and keys, and recorded every call outside the disk that loses power. The judge was that of the outside check, with every call widened by 25 ms for the clocks.
It judged bytes, versions, order, staleness and timeouts. It did not judge misses.

**The first try, at 200 hosts, lost its load.** The start was fixed 85 s ahead, sending the files took most of that, and the replayers refused to begin late. So only the racing clients ran, from 15 s on, on nearly empty drives.
Ten hosts drained and left, ten joined, two were partitioned for 6 to 11 s, and two lost power together for 4 s. The judge put 18,854 of 34,123 calls in order.
Told that no list may be lost, it objected to two hits by keys just after the power loss, which were right but marked `stale`. That is what a [recovered list](recovered-lists.md) gives, though the shard's members were not looked up.
With its usual allowance for two hosts that restart together, it found nothing.

**The second try had the load, on 25 hosts,** with seed 2 and `--verify all`. At 4 s three hosts began to drain and three joined. Two were partitioned from 13 s to 19, and two lost power at 24 s for 4 s.

| | |
|---|---|
| the racing clients | 49,653 calls, 26,903 put in order. No violation, even with no list allowed to be lost |
| the replayers of the 23 hosts that kept their power | 27,637 turns, none failed, no wrong block |
| waits | a tail of 1,295 ms, a median of 38, and 5.8 s at most |
| missed | 0.21% of the blocks, nearly half of them bystanders'. 518 turns were shed |
| the nodes | 4,938 µs and 37 messages a turn, and 1 GB read from the drives |

The two that lost power were an owner and its backup, so their shards waited until they were back.
**None of the three drains had ended a minute after it began,** and the median machine was still 71% busy. With under 32 MiB on each drive, that is far too slow.
Moving many tiny chunks is the likely cost. The nodes' full logs were not kept, so a drain that never ends is not ruled out. [Later changes](small-chunks-on-disk.md) cut the upkeep of small chunks, and have not run here.
On one machine, the same drains [waited for room](moving-fragments-in-packs.md).
