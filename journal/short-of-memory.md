# Hosts that are short of memory

## The problem

At 771ca8f, hosts of 112 MiB with mixed sizes had hundreds of calls over 0.4 s in a run with no fault. Rolling restarts had been checked only up to three quarters full.
The program that showed both was not in the repository. `crates/bench/examples/memory_pressure.rs` takes its place.

Its `tight` profile was set on 771ca8f, before the new store ran it. At a fill of 0.85 that had one slow call, at 0.9 it had 46, and at 0.95 it lost sessions. So the fill is 0.9.
Most of those calls were opens, which waited half a second for a margin. In the new store, opens do not wait for memory.

## What was left in the new store

Its first version still had 3 to 18 slow calls in 30 s on a busy machine, of up to 1.9 s. A throwaway patch logged each wait, survey and move.

| | how we knew | now |
|---|---|---|
| Rounds of eight moves went to the idlest sessions, whatever their size | The log: sessions of 2 to 80 KiB left while 6 to 16 MiB were wanted | Those that fall short of an eighth of the need go last, and 256 are considered |
| Compaction ended 0.2 s after a reservation came | The log: 3 MiB were granted after 0.6 s, with 15 free by then | It goes on beside migration, and is waited for 1 s if nothing can move |
| A sweep that found everything pinned stood until something was freed | By reading | It stands only for reservations that came before its end |
| Steps of compaction followed each other without a pause for other tasks | By reading, and then a test | The driver yields between them |
| A full host swept all its entries for the last few bytes | By reading | There is no sweep with under a 64th free |

## A lost session

One run of `overfilled`, seed 2, on links of 400 MB/s, missed ten blocks of one session. No node had evicted an only copy or given a source up. Five more runs with further logging did not repeat it, so **its cause is not proved**.
They did show that a former home drops its copy before the new one has settled: 139 times in five minutes. Reading that path gave three ways in which this loses blocks.

- The session is opened on a third host before the order reaches its target. The target then made a mere spare, and reported success. The sender dropped its copy while the new home was still fetching, and a full target soon evicts a spare. Such a handoff now fails.
- A drain asks the new home first. That answered `Full` while its own open was fetching, so the drain settled for a spare elsewhere. What is being fetched no longer counts as lacking.
- The session comes back, grows and leaves again while the sender waits for the settlement. The sender now drops only the copy that it offered.

A drain still settles for a spare if the new home is silent, or has given its fetch up for lack of memory.

## The figures

Runs of 50 s, seeds 1 to 3. The eight runs of a seed were side by side, on 32 cores at a load average of 80 to 140. Seed 3 had the worst of that.

| calls over 0.4 s | 771ca8f | now |
|---|---|---|
| `tight` | 177, 199, 245 | 9, 7, 30 |
| on links of 400 MB/s | 187, 208, 271 | 13, 6, 34 |
| `overfilled` | 53, 50, 101 | 0, 0, 30 |
| on links of 400 MB/s | 94, 71, 158 | 7, 3, 96 |

`tight` made 36,729, 39,493 and 16,706 calls before, and 46,237, 54,444 and 20,492 now. No run of `overfilled` lost a session, on either commit. One of `tight` lost 129 on 771ca8f.
Later, at a load average near 65, the same build and seeds of `tight` had 0, 0 and 1 slow calls in 84,000 each. Beside them `overfilled` on the slow links, seeds 4 to 6, lost nothing.
In a calmer half minute, two runs of `tight` with the fixes to residency had no call over 0.11 s in 69,000 each. A run without those fixes, beside them, had none over 0.14 s. So they matter only when moves are slow.

## Still open

At a fill of 0.95, one host began to evict after 18 s and never stopped. It lost 590 sessions, and the others none. A node that overflows waits for a migration only if a peer has a tenth of its memory available, and it does not compact.
