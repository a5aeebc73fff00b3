# The disk tier

One real turn in twenty follows a pause that memory cannot cover. On `workday` those turns recompute their sessions, and the slowest 1% wait 9 s.
A perfect LRU would leave 7.8 s. Reading the blocks back over the link would take 772 ms on paper, or 505 ms packed.

All figures are of seed 1, one run each. They come from a quiet machine of 32 cores unless they are marked *busy*. Its one drive stands in for all sixteen hosts'.

## What it reaches

| | `tail_ms` | median, ms | missed | sent, GB | wear |
|---|---|---|---|---|---|
| no disks | 9,030 | 1.39 | 9.0% | 95 | |
| **written behind, 3+1** | 511 | 1.14 | 0 | 75 | 1.03 |
| the same by keys | 522 | 2.45 | 7 blocks | 77 | 1.02 |

Wear is bytes written over bytes appended. Packing takes a quarter off it: before that it was 1.35.

One session of 667 blocks of 2 MiB comes back from one host's drive at 3.6 GB/s, and from four hosts' at 2.2 to 2.6. `dd` with direct reads of 4 MiB got 2.5 GB/s from the same drive,
and eight at once got 1.9.

`harbor` with 32 MiB of disk on each host has a tail of 13.4 ms and **270 B a block, which misses the target of 250**. Its wear is 2.8, since a block of 64 B has nearly as much manifest, and each fragment a label.
A second run had 179 ms while the machine's own host withheld 178 s of processor time, against 35 s in the first. It was not repeated.

Later runs of seeds 1 to 3 are in [the benchmarks](third-round-benchmarks.md#a-working-day). The first attempt at them ran the traces with sessions and by keys side by side, on one drive, to save time:

| 16de187, two clusters on one drive | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| `tail_ms` with sessions, and by keys | 5,978 and 7,126 | 507 and 500 | 1,917 and 1,270 |
| `miss_ratio` | 0.004 and 0.005 | 0 | 0 |

Alone, seed 1 is as quick as seed 2. So the shared drive is the likely cause, though its rate was not recorded, and in the third run the machine's own host also withheld 121 s of processor time.
It shows a real weakness: when drives fall behind, the throttle makes appends wait for seconds. Such chunks are [now left unwritten](shedding.md).

## Where and when to write

| | `tail_ms` | missed | sent, GB | wear | `workday-faults`: `tail_ms` | missed blocks |
|---|---|---|---|---|---|---|
| the local drive, on eviction | 3,980 | 1.0% | 43 | 1.05 | 6,068 *busy* | 545,342 |
| the local drive, behind (1+0) | 770 | 0 | 51 | 0.76 | 2,295 *busy* | 120,638 |
| 3+0 | 527 | 0 | 70 | 0.77 | 4,222 *busy* | 309,525 |
| **3+1** | 511 | 0 | 75 | 1.03 | 612 | 12 |
| 4+1 | 512 | 0 | 76 | 0.97 | | |

`workday-faults` kills one host, wipes one and pauses one. The first row is commit f47f348, with `--cache-on-eviction=true --cache-stripe=1+0`.

- **On eviction** sends least, but a session that changes host is written again there, so it wears more than a stripe with parity. It kept an eighth of memory written ahead. Why it still missed 1% was not found,
  so its tail says more about this version than about the idea: on paper that has 1,906 ms, unpacked.
- **Writing behind to the local drive** already spreads a session over the hosts that it has visited, and is within the target. It is the choice where the network is dear. But a host takes its sessions with it.
- **A stripe without parity** is as quick as one with, and loses most when a host fails: each host then has a piece of three hosts' sessions.
- **Parity** costs a third more wear and 7% more traffic. With it, those three faults add a fifth to the tail.
- **4+1** wears 6% less than 3+1 and is no quicker. It needs a fifth host and a quarter more fragments, each of which costs memory. So 3+1 is the default.

Three seeds confirm that order. These are at a quarter of the size (`--shrink 4`), each on a quiet machine of 8 cores.

| `tail_ms` | `workday` | `workday-faults` | `miss_ratio` with faults |
|---|---|---|---|
| the local drive, on eviction | 4,347, 3,374, 4,360 | 5,619, 4,380, 5,254 | 0.012 to 0.017 |
| 1+0 | 763, 667, 656 | 2,316, 1,858, 1,796 | 0.003 to 0.004 |
| 3+0 | 556, 496, 532 | 4,170, 2,817, 3,424 | 0.007 to 0.011 |
| **3+1** | 537, 485, 486 | 609, 618, 625 | at most 0.00004 |
| 3+1, with half the budget | 6,300, 4,489, 4,873 | | |
| 3+1, with a quarter | 7,729, 6,186, 6,340 | | |

### With a budget for writes

The budgets are a half and a quarter of 1.4 times what `workday` appends. Wear is lower still, because whatever is missed is appended again.

| budget for each host | `tail_ms` | missed | sent, GB | wear |
|---|---|---|---|---|
| none | 511 | 0 | 75 | 1.03 |
| 9.1 MB/s | 5,650 | 3.2% | 116 | 0.40 |
| 4.55 MB/s | 7,440 | 6.1% | 131 | 0.15 |
| no disks | 9,030 | 9.0% | 95 | |

Misses fall about in proportion to the budget, but the tail does not: one long session that was left out waits as long as ever.
Only one way to spend it was built. It does not know which sessions will return, and cannot write a session later that it has once left out.

## The design

**The commit records the stripe.** It is chosen before the append, so the directory gets no second message, and the write begins when the reply arrives.
A stripe is only a place on the ring. A reader asks the first four members from there what they have, and the next twelve only if that is too little.
So a change of members, a stand-in for a dead holder, a repair and a drain need no record.

**Holders ask, and nobody tells them of a free.** A free would otherwise send a message to four holders for each host that the session has been on.
A round of questions goes owner by owner, and names each chunk by four bytes. The same answer confirms what a restart has found and shows which sessions are in use.

**A fork adds references.** The first design kept those in memory only. A restart would then have erased the start of every fork whose parent was freed, so they are written down as small records.
If the parent is freed before its turn in the queue, the fork's host writes the chunks itself.

**Fragments are read into buffers first.** Reading straight into the arena needs the blocks' lengths beforehand, which would cost a second read or the holders' memory, and neither parity nor packing allows it.
Each holder then has pulls of its own, and a late one is overtaken by the parity without being cancelled.

**Only the coming and going of members starts a repair.** To look for missing fragments all the time would also find those that a full neighbour has evicted, and the two would wear each other out.
So a fragment that rots on a running host is read around, and made again only after the next such change nearby.

**One XOR parity** covers the loss of one host, which is what the directory covers. Reed-Solomon codes were not built.

## What failed

**Holding an eighth of memory for the write queue.** The rest was looked up when its turn came. But engines append at the speed of memory, and `workday` begins by filling three quarters of it in a second.
Chunks were evicted before their turn.

| *busy*, before packing | `tail_ms` | missed blocks | |
|---|---|---|---|
| an eighth is held | 2,946 | 156,436 | Six in seven of the turns that missed were in the first 30 s |
| unwritten chunks are evicted last, and waited for | 5,480 | 38,155 | Memory was full of them. Sessions in use were evicted instead, reading those starved the writes, and turns waited 9 s for memory |
| and large appends are throttled, and urgent writes do not yield | 1,488 | 0 | 969 over the first 40 s, when the machine was calmer |

The last is what the kernel does with dirty pages. The throttle also lengthens the untimed set-up of `workday` by about four seconds, so the timed part begins with less to write.
With its limit at half of memory instead of a quarter, the quiet machine gave 518 ms against 511.

**Watching only the members of stripes that a holder has.** A neighbour that was wiped within half a second of a stripe's first fragment had never been seen, and nothing was repaired. A holder now watches all members.

**Saving threads and buffers at Harbor's size.** Sending small batches to one holder after the other, and a smaller pool of buffers, gave 267 B a block instead of 270. Neither was kept.

## What is left

- In overload the tier does not degrade gently. With a load average over 110 and the replayer itself 400 ms late, two runs of `workday-faults` had 497 and 2,686 failed turns, many of them `Full`.
  Every waiting read then had a batch under way, and all filled memory together. Now only the first may pass the window, but that overload was not repeated.
- On `workday` a node ends with about 240 MB outside its arena, against 50 without disks. The one heap that was sampled had 31 MB live in 106 resident, with 41 threads. The buffers do not shrink with the trace's scale.
- After a crash a holder knows only [when each session was last written](bugs/full-drives-evict-out-of-order.md), and evicts in that order until they are used again.
