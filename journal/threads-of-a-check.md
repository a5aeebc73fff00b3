# Why `hot` collapsed

**Problem.** With hits checked, `hot` [had a tail of 43 s](two-cores.md#other-workloads), and 35% of its turns failed. It once took 2 ms.

## What a turn checks

`hot` has no `held`, so every block is loaded, and the replayer is right to have all of them checked. It makes one call for each batch, as the adapters do.

| | blocks | bytes | a second | GB/s |
|---|---|---|---|---|
| a session's turn | about 210 | 3.4 MB | 10,000 | 34 |
| a request | 100 | 1.6 MB | 3,000 | 5 |

That is two or three cores of hashing, and the collapsed runs left 20 of 32 cores idle. So the bytes were not the cause.

The client started a thread for each 2 MiB of a check beyond the first. So each session's turn made a thread, for about 0.1 ms of work. A new thread maps a stack and a stack for signals, and unmaps them again.
All 64 engines are one process, whose other threads need the same lock for their page faults. That last step is by reading: no profile was taken.
An engine has a 64th of that rate, and would have lost some processor time without collapsing.

## The change

A check gets a further thread for each 16 MiB. The replayer is as it was.

| option | why not |
|---|---|
| A pool of threads in the client | Python forks, and a child has no pool. It would also run on the processors of whoever used it first |
| The runtime's blocking threads | `Blocks::checked` blocks, and is called outside any runtime |
| Remember what an engine has checked | Memory can rot between two loads |

The price is that a lone check of 2 to 112 MiB has fewer threads. By arithmetic it takes up to 0.6 ms longer. That was not measured.

## Figures

c8468420 and that change ran alternately on 32 cores, in release builds of 16 units. The machine's cores waited 17 to 220 s for their host in each call. No block was wrong.

| the first 8 s, seeds 11 to 13 | `tail_ms` | `p50_ms` | failed turns | cores: nodes; replayer |
|---|---|---|---|---|
| before | 36,800; 24,700; 24,220 | 21,290; 8,942; 8,651 | 17,320; 0; 0 | 5 to 7; 5 |
| after | **100; 108; 58** | 8.6; 5.5; 5.3 | 0 | 15; 10 |

These are single runs of the new build. None failed a turn.

| | `tail_ms` | `p50_ms` | missed blocks | cores: nodes; replayer | the nodes' µs a turn | messages | the median's check, ms |
|---|---|---|---|---|---|---|---|
| `hot`, seed 11 | 60 | 7.1 | 0 | 14.8; 10.4 | 1,143 | 11.5 | 1.1 |
| `hot` by keys, seed 12 | 551 | 24 | 27,110 | 16.7; 11.3 | 1,299 | 15.9 | 2.5 |
| `harbor --hosts 50` by keys with disks, 15 s | 7.1 | 2.0 | 0 | 3.4; 1.0 | 1,734 | 18.2 | 0.1 |
| the same with 400 hosts, 16 s | 9,768 | 3,329 | 900,300 | 22.2; 5.8 | 1,817 | 16.8 | 0.4 |
| `estuary` with `real_block_bytes`, 20 s | 14,210 | 2,701 | 0 | 22.8; 5.2 | 4,241 | 28.4 | 1.4 |

`hot` still takes three quarters of the machine. Its misses by keys are not traced.

## A wrong guess

`harbor` and `estuary` were thought to share the cause. Their checks are under 200 KB, and never had a second thread. **Their nodes need more cores than there are:** 30 at the traces' rates, beside the replayer's 7 or 8.

| messages a turn | `harbor` by keys, 50 hosts | `estuary` |
|---|---|---|
| requests to owners, and replies | 2.7 | 4.9 |
| to backups, and back | 4.5 | 7.6 |
| lookups, puts' words and hints | 5.8 | 1.1 |
| marks | 0.5 | 4.0 |
| small writes | 0.3 | 3.0 |
| the drives' pings | 1.3 | 2.8 |
| `Locate` and its answer | 1.5 | 1.6 |
| beats | 1.0 | 0.5 |

A message costs 100 to 150 µs, all told, so both need about a third fewer. `Locate` is a twelfth of them at most.

- By keys, a lookup, a word and a commit are already eight. Putting the word into the lookup would let two puts of one key both win, since an engine computes for seconds between the two.
- In `estuary`, the marks are the largest part that no turn needs. Every holder asks every owner, and small drives bring the rounds forward.
