# Why a byte costs more in the job, and why keys cost more than sessions

## The problem

[`agents`](two-cores.md) had tails of 2.2 to 2.6 s with sessions, 4.6 to 5.2 s by keys and 20 s with TLS, over a floor of 0.42 s. A moved byte cost twice what it does alone, and nobody knew why.

All runs here had 32 quiet virtual cores of a **Zen 3, which has no AVX-512**, and a release build of 16 units. [The costs alone](cost-of-a-byte.md) had been measured on a Zen 5. Each figure is one run, and no block was wrong.

## Where the cores go

These are `perf` samples of the hosts' cores at c8468420, in ms a second for each host, which has 2,000. It is the first 25 to 30 s of seed 2.

| | sessions | by keys | TLS |
|---|---|---|---|
| **the ranks' hash** | **415** | **485** | **499** |
| the rest of the engine | 46 | 61 | 53 |
| receiving: the kernel's copy; hashing and storing; the rest | 72; 93; 102 | 88; 98; 110 | 86; 87; 110 |
| sending | 89 | 94 | 251 |
| the cipher, at both ends | | | 441 |
| the control thread | 48 | 66 | 64 |

So checks are half of all work. No function for faults, zeroing or switching threads reaches 1%.

**The eight hosts share one machine's memory, and that gives about 95 GB/s.** A bare loop with the hash's instructions read pieces of 64 KiB, as a rank does. These are GB/s for each thread, the medians of six runs.

| threads | 1 | 2 | 8 | 16 |
|---|---|---|---|---|
| in cache | 57 | 58 | 55 | 52 |
| from memory | 17.8 | 15.2 | 10.1 | 5.5 |
| prefetching 4 KiB ahead, as our kernel did | 15.6 | 13.0 | 9.9 | 6.4 |
| **two places in a piece, side by side** | 22.6 | 17.0 | 10.3 | 6.0 |
| four pieces side by side | 26.4 | 19.7 | 12.2 | 6.5 |

The job moves about 55 GB/s on average, by our count: 33 in checks, 12 in fetches, and 12 in the replayer's audits. We infer that in the bursts that make the tail, a core gets half of what it gets alone, whatever the code does.
Real hosts do not share their memory. The guess that two neighbouring cores share much was wrong: they hash in cache as fast as one.

## Each change by itself

Seed 2, all in one sitting.

| change | measured | |
|---|---|---|
| **One hash kernel, in AVX2, that reads at two places.** Stores of 32 bytes without AVX-512 | Sessions: 2,502 to 2,312 ms, the median 187 to 135, and the nodes' 118 ms a turn unchanged. The tail's gain is within the noise | Kept. Without AVX-512, a fetch had hashed twice. In cache it does 35 to 42 GB/s on a Zen 4. The former kernel did 57 on a Zen 5, where this one is unmeasured |
| **ring's cipher where there is vector AES but no AVX-512** | 25 s with TLS, with the row above: 10,503 to 7,699 ms, and the nodes' 290 ms a turn to 251. Both missed about 5,000 blocks | Kept. aws-lc has no code for those processors. The cipher's time halves, but a copy now waits for memory instead |
| The search for victims ranks its queues once for a run of pinned chunks | Not measured by itself. No function of it had reached 3 ms a second in the profile by keys | Kept. It is still linear in the run, at one load for each chunk. A constant needs word of each unpinning |
| The whole node at niceness -10 | Sessions: 2,312 to **2,953**, with four takeovers. By keys: 3,699 to **8,369** | Dropped. Fetches took a third of the time, but checks starved, and their views kept memory |
| [No chain moves from a node to which long conversations come](no-moves-of-chains.patch) | By keys at that niceness, and with no chain moving at all: 8,369 to **2,595**. The next table has it with defaults | **Not applied** |

**By keys, hosts were moving chains for nothing.** A log of one run showed 36 GB of migrations, and 286 reservations that waited for memory, for up to 1.7 s. Sessions had none.
The cause is read from the code. A conversation that has left stays an only copy on its former host until its next put has landed, and for good if that put began another chain. So memory seemed full of only copies, and peers with spares seemed empty.
With the patch, a node that has had a large fetch within ten seconds evicts its oldest chains at once. These ran on another machine, with defaults.

| by keys: `tail_ms`; missed blocks | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| c8468420 | not run; 5,167 and 3,770 elsewhere | 6,664; 5,083, while the machine lost some processor time | 5,634; 9,183 |
| all that was kept, and the patch | **10,156; 48,894** | **2,297; 310**, with four takeovers | 4,485; 2,030 |

So keys can cost what sessions do, but seed 1 lost live conversations, probably where a move had saved them. The copies that [a reader now keeps](#a-chain-that-was-only-read) may have added to that.
The mend should make what has left a spare, so that only live chains are ever moved or waited for. [That was tried later](overlapping-requests.md), and lost. Without the patch, seed 2 had 3,699 ms and missed 2,230 blocks in the first sitting.

**In vain,** each within the noise of a bare fetch on two cores an end (0.34 to 0.43 s/GB, in two runs): 2 or 4 lanes, pinned threads, `SCHED_BATCH`, `splice`, pieces of 2 MiB and `SO_RCVLOWAT`.
Receiving in place, reads of 64 KiB and socket buffers of 256 KiB were worse. Reads of 512 KiB and socket buffers of 4 MiB each gave 7 to 15% more bytes a second, and were not tried in the job.

## Order, on paper

A fluid model with 0.29, 0.12 and 0.085 s/GB for receiving, sending and checking. These are mean tails of six seeds.

| shares by threads | long checks at niceness 10 | checks weighted by size | the oldest call first | the oldest turn first |
|---|---|---|---|---|
| 1,750 | 1,619 | 1,625 | 1,505 | 1,375 |

Only the last is worth much, and it needs the time at which the engine got the turn, and an arbiter among its ranks and the node. The model has no memory, which is why it did not foresee the harm of niceness.

## A chain that was only read

An independent tester (a model) lost a hot prompt without any fault. Its host had sent it to a long fetch, and so evicted it first. The reader never put after it, held it as a spare, and evicted it first too.
The source cannot tell a read from a move until the put comes, and by then it may have needed the memory. So the reader now keeps such a chain like an only copy. What that costs `agents` by keys was not measured by itself.

## Where the time goes

These are the last sitting's, with the patch, which concerns only chains. Each is one run. The limit is `floor_ms`, the slowest 1% by the wire time of blocks that their hosts never held.

| ms | | wait | queue | open | resolve | check | append |
|---|---|---|---|---|---|---|---|
| sessions, seed 1, limit 424 | median | 134 | 9 | 11 | 10 | 68 | 35 |
| | slowest 1% | **2,560** | 1,526 | 26 | 642 | 350 | 16 |
| | a host's own: half | 2,318 | 1,245 | 7 | 789 | 473 | 8 |
| | 90% and last | 3,014 | 2,054 | 48 | 1,083 | 549 | 16 |
| by keys, seed 2, limit 313 | median | 118 | 1 | 0 | 11 | 76 | 30 |
| | slowest 1% | 2,297 | 2 | 0 | 1,862 | 366 | 66 |
| | a host's own: half | 2,122 | 2 | 0 | 1,674 | 435 | 86 |
| | 90% and last | 2,840 | 10 | 0 | 2,456 | 643 | 145 |

| hosts up to the 90% | processors busy | node's cores: control; payload | control waits for a core | sending | the slowest 1% waited in the node, ms |
|---|---|---|---|---|---|
| sessions | 53% | 0.07; 0.48 | 25% | 7% | sources 650, admission 55 |
| by keys | 48% | 0.07; 0.38 | 22% | 6% | sources 1,802, admission 332 |

**The last are last** as before: the longest sessions change host while another comes or goes there, and their next turns each check all of them. **The tail with sessions has not moved.**

## What stands in the way

- **The machine's memory.** The longest session has 7.9 GB. Under the job's load its fetch takes two cores 1.4 s, and each check of it 0.4 s. Twice the floor seems out of reach here over TCP.
  Checking on the GPU would remove half of the hosts' work and most of the traffic to memory.
- **By keys, a request misses what its predecessor has yet to put,** whenever that takes over a second. Only shorter turns would end that.
- **TLS** costs 1.2 s/GB at both ends together on this machine, of which the cipher is now under a quarter. The rest is copies.

## All changes together

c8468420 and 0914facb ran alternately on 32 cores without AVX-512, in release builds of 16 units. No turn failed, and no block was wrong. The first run, by keys at c8468420, was on a cold machine.

| seeds 1 to 3 | `tail_ms` before | after | missed blocks before | after |
|---|---|---|---|---|
| sessions | 2,755; 1,805; 2,851 | 1,725; 1,896; 2,634 | 0 | 0 |
| by keys | 10,488; 5,234; 3,765 | 6,192; 3,624; 5,771 | 42,658; 7,329; 1,820 | 18,193; 1,020; 3,250 |

Neither difference is larger than the spread.
