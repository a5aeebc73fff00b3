# Losing hosts and racks

With disks, a lost host should cost a fetch. Every figure is one run. The latest are in [the benchmarks](third-round-benchmarks.md#failures-and-restarts).

## When to repair

At half the size `workday-faults` met its goals from the start: 618, 613 and 853 ms with sessions, and 586, 766 and 596 by keys. But the run of 766 missed 5,672 blocks, nearly all during the pause.
The wiped host had been back for 15 s by then, and its fragments were still being made again.

**Four sessions at once** instead of one (921c779) cut a repair from between 11 and 37 s to between 9 and 16. We had expected more. The returning host takes all of the fragments, and its drive is the likely limit.

Then 16 separate machines showed the larger hole. There the host was destroyed for good, so nothing was repaired for `repair_after`, 30 s, and another host was frozen after 25.
On seed 2 they were neighbours on the ring, and all but 40 of 66,838 missed blocks fell in that pause.

| a silent host is repaired after | `tail_ms`, seeds 1, 2, 3 | `miss_ratio` |
|---|---|---|
| 30 s (45fcecb) | 749, **1,713**, **1,416** | 0.000003, **0.0029**, **0.0021** |
| 5 s (8cb426f) | 745, 715, 747 | 0.000013, 0.000002, 0.000012 |

One more run of seed 1 is left out, because its machine was destroyed 10 s after its turns had been redirected. It had 770 ms.

The 30 s were chosen for weights. A repair of fragments asks about each session as it goes, so it makes nothing more once the host is back, and a needless one costs only what it has written by then.
The pause of 20 s now costs a whole repair: seed 2 by keys wrote 1.11 times what was appended, against 1.08 before at half the size. A node that was stopped keeps its 30 s, since it has said that it will return.

Two hosts of one stripe that fail within about 20 s still cost their sessions. A second parity would cover that, and was not built.

**Repair does not slow turns.** Seed 1 at half the size, from 77.5 to 89.5 s, while 4,869 fragments were being made:

| ms | median | p90 | p99 | mean |
|---|---|---|---|---|
| `workday` | 1.0 | 96.6 | 304 | 22.9 |
| `workday-faults` | 1.1 | 99.5 | 310 | 23.4 |

## Racks

These options were reasoned about, and only the chosen ones built.

**Weights count by host, and only prefer racks.** If copies counted by rack, a cluster of two racks could not publish while one was down, and would have one copy that counts.
So a pair in one rack is saved, and is moved apart when another rack answers. A rack is passed over once two of its nodes have failed. To try all forty of a dead rack would take longer than each is shunned, and never end.

**Stripes narrow to the number of racks.** The ring's order already preferred other racks, but 3+1 over two or three racks puts two fragments in one, and the parity makes up for only one.
2+1 and 1+1 cost 1.5 and 2 times the appended bytes instead of 1.33. The write budget is charged for that. The order was also fixed before unusable members were left out, so a stand-in could double up a rack that had no need to.

Fragments that came to share a rack while another was down stay there.

## A publisher that had not left

`a_node_that_was_paused_after_it_took_an_offer_does_not_reopen_what_was_deleted_meanwhile` failed once on a busy machine: the node had not seen its publisher hang up.
The only cause that we found is a child process, which holds every descriptor of its parent until its `exec`. It was not reproduced. A publisher now shuts its socket down instead of only closing it (45fcecb).
