# Reconciling what has changed

## The problem

[Recorded groups](drive-groups.md) took `archive` from 29 to 328 messages a turn, without any fault. A build that counted messages by the line that sent them showed why.
On `archive` at a fifth of its load and sizes, 85% were the questions and answers of searches, and 99% of the searches were the reconciler's. It also made 2,266 fragments again, although no host had failed.

| cause | fix |
|---|---|
| A pass was due when the holders' checksums differed, as they do whenever a write is under way | That needs checksums which have stood for 10 s, or else ten minutes. A chunk that is written, forked or read is checked with the next holder alone |
| A pass asked the group once for each record | It asks about 1,024 chunks at a time |
| One unsettled chunk had its whole stripe surveyed again | Only what was left is tried again, and nothing that merely waits for an absent holder |
| A late pong changed a group's outline, so slowness started passes | A node leaves the outline after eight pings, not two |
| Sessions keep to their groups, so each small append was a batch with eight writes | A busy writer gives appends of under 256 KiB to its own group. Such sessions then depend on several groups |
| The copy of a cut chunk hurried a batch of its own | It does so only if nothing else waits. Its gain was not measured |

The check with one neighbour finds every gap: if some holders have their fragment and some do not, one that has comes just before one that has not. That one makes it.

| other options | why not |
|---|---|
| The writer reports an incomplete write | It may die first. Such news is what groups were to do without |
| Checksums in buckets, by the time of the write | It needs clocks that agree, and a difference still costs a pass over all that is stored |
| Every holder surveys new chunks with the whole group | 64 lookups a chunk, instead of 8 |

Counts from single runs of a build for debugging, on a busy machine. The first four fixes were not measured apart.

| | before | after the first five |
|---|---|---|
| `archive` at a fifth, messages a turn | 427 | 55 |
| its surveys, with the set-up | 77,194 | 6,292 |
| its needless repairs | 2,475 | 0 |
| `harbor` on 24 hosts with disks, messages a turn | 39.5 | 11.5 |
| its batches, which only the fifth fix changes | 11,033 | 3,058 |

## Repairs overran their target

In `losses`, repair had not ended after 30 s, while the drives were mostly idle. Every host of its groups sent an empty host sixteen writes at once. It refused the 65th,
and each refused sender then shunned it for 10 s, for new chunks too. A sender now keeps to four writes for each holder, and a holder counts repairs apart.
In the simulator, refilling one of twelve hosts took **38.4 s, and now 6.8 s** (`a_host_that_returns_empty_takes_the_repairs_of_all_others_at_once`). A first form of that story had too few chunks to show anything.

Not tried: doing all repairs before any move, and keeping a returning host out of its place until repair has ended.

## A drain's rate

A drain went session by session. So it wrote to one host at a time, which also reads each fragment back. It now mixes its groups. In the simulator, one of six hosts with half-full drives of 1 MB/s
and six long sessions was drained at **0.50 of its drives' rate, and now 0.91**. That is one seed. With a third of the data, drives of 0.4 MB/s and some later changes it was 0.51, which was not traced. No test holds the rate.

## Against the release

Old is 8c60e2a9 and new is a02b412e, built as in [the baseline](estuary-baseline.md), on a quiet machine of 32 cores. Each row is **one run**, and traces were cut short after their whole set-up.
New has many other changes too: packing in memory, another index of keys, and a replayer that opens a turn each time, which adds about three messages. No turn failed, and no block was wrong.

| workload | code | `tail_ms` | `p50_ms` | `node_us_per_turn` | `messages_per_turn` | `overhead_bytes_per_block` | read, GB |
|---|---|---|---|---|---|---|---|
| `archive`, seed 8801, 35 s | old | 31.2 | 2.12 | 5,099 | 23.1 | 175 | 1.4 |
| | new | 41.3 | 2.83 | 8,167 | 33.6 | 245 | 2.7 |
| `workday`, seed 8802, 50 s | old | 448 | 1.47 | 20,556 | 24.2 | 3,214 | 5.1 |
| | new | 370 | 3.15 | 32,483 | 35.9 | 4,310 | 5.5 |
| `harbor --hosts 50`, seed 8803, 15 s | new | 4.0 | 1.56 | 1,083 | 11.9 | 156 | |
| the same with 32 MiB of disk | new | 16.9 | 1.95 | 3,141 | 20.6 | 331 | 0.1 |
| `losses`, seed 7304, whole | new | 1,494 | 2.74 | 44,776 | 57.4 | 3,522 | 39.6 |

The last three rows together waited 36 s for their host's processors, and the others under 3 s each.

- **The goal of at most 10% over the release is missed.** `archive` is a third slower, and takes 1.6 times the nodes' time, where it took 6.6. `workday` has a shorter tail, but twice the median. That was 1.3 times at 380d758f, and the rise has not been traced.
- **`harbor` with disks is further from its goal** of 220 B and 1.2 times: 331 B and 2.9 times, against 289 B and 1.77 with 3+1 over 30 s. The checks of the set-up's chunks may fall into these 15 s.
  A chunk of 1 KiB has eight fragments, each with a label and entries in three trees. Three copies of such chunks, or one record for a whole batch, would cut that. Neither was built.
- **`losses` misses 0.14%** of its blocks on this seed. That was 0.42% at 380d758f, with a tail of 2,982 ms and 311 messages a turn. The goals are 0.02% and 700 ms.
