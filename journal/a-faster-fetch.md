# Twice as fast a fetch

## The problem

`turns` had a tail of 46 ms, nearly all of it a fetch of about 700 MB at 16 to 18 GB/s. Three times the lanes had gained 13%, so we had written that the
machine's memory was the limit. **That was wrong, and we had never measured the limit itself.** All figures here are from quiet machines with 32 vCPUs of an AMD EPYC.
Machines of that kind differ by up to a fifth, so only the figures within one table were taken side by side.

## What the machine can do

A throwaway C program moved 512 to 600 MB between two arenas on huge pages, in bursts with pauses between them, as turns do. Medians of 11 bursts, in two runs:

| GB/s | 16 threads | 32 threads |
|---|---|---|
| reading only | 75, 82 | 88, 89 |
| an ordinary copy, which is what the kernel makes on receiving | 34, 33 | 37, 34 |
| a copy with streaming stores | 53, 47 | 54, 50 |

| over loopback, with `sendfile` | 16 lanes | 24 lanes | 32 lanes |
|---|---|---|---|
| received in place, as we did | 25, 29 | 24, 30 | 29, 30 |
| received into 256 KiB of cache, then streamed to the arena | 30, 34 | 31, 34 | 38, 37 |
| **the same, each receiver kept on one processor** | 38, 37 | 40, 43 | 46, 46 |
| the same, its sender there too | 33, 31 | 41, 41 | 47, 47 |
| receivers only *started* on a processor of their own | 33, 31 | 33, 37 | 39, 41 |
| not kept anywhere, but spinning instead of sleeping | 31, 34 | 37, 37 | 39, 42 |
| not kept anywhere, with the next request sent ahead | 30, 31 | 36, 37 | 37, 38 |

So there were two limits, and each hid the other. An ordinary store reads the line that it overwrites, which caps a copy at 35 GB/s. And the kernel, left to place threads that sleep
and wake every millisecond, kept only about half the lanes' worth of processors busy. An earlier try of streaming stores had lost (`the-slowest-turns.md`), and we do not know which difference made that one slower.

## In the node

`fetch_rate`, 600 MB with pauses of 50 ms, hashed:

| GB/s | |
|---|---|
| in place: 16, 24 and 32 lanes | 21.5, 24.1, 27.2 |
| through a buffer of 128 KiB, 24 lanes: stores of 16 and of 32 bytes | 24.9, 25.5 |
| the same, hashing and storing in alternate steps of 16, **4** and 1 KiB | 26.4, **28.5**, 27.2 |
| the same without any hash | 29.1 |

| on another machine, two runs each | |
|---|---|
| that, on the runtime's threads | 27.7, 26.3 |
| a crew of 24 threads, each on its own processor | 33.4, 34.9 |
| the crew with 8 more transfers waiting in its queue | 37.5, 36.8 |
| the same crew and queue, free to run anywhere | 34.3, 34.2 |
| 16, **28** and 32 threads, with that queue | 33.2 and 31.5, **40.3 and 39.0**, 40.2 and 40.8 |

The queue matters because a lane otherwise sleeps until the control thread has heard of its last transfer and given it the next. We take seven eighths of the processors.
`SCHED_BATCH` at either end, a lower priority and a longer time slice for the crew changed nothing that we could measure, on `turns` at loads 1 and 4.

The crew takes only fetches of 128 MiB or more. With 16 MiB as the threshold, `failover`'s largest fetches took 9 ms instead of 11, but its tail before the faults stayed at 13 ms and its median rose from 1.45 to 1.55.

**What it risks.** A thread that cannot leave its processor gets half of it if an engine spins there. That should cost one transfer's time, since the others take the rest of the work, but it has not been measured.
A paused source can block the whole crew, so a transfer that has waited for a tick gets a thread of its own. None of this has been timed on a quiet Intel machine or over a real network card.

## The 27 ms that nobody had seen

The fetch was now twice as fast, but `turns` had gone only from 57 to 46 ms, and half of its slowest turns were in the first three seconds. Two guesses were wrong. Spare copies were not late: the largest fetches lacked
720 MiB, where the model with instant copies has 686. And starting the serving threads was a small part. They are now shared among streams, which did no worse than keeping one for each.

The clue was that `fetch_rate`'s first round took 22 ms with 28 lanes and 42 to 62 ms with 32. The kernel doubles a process's table of descriptors at 64, 128, 256 and so on, and in a process
with threads each doubling waits for an RCU grace period. Six lines of Python showed 27 ms. Whichever thread opens a socket meanwhile waits, the control thread included. A node now grows its table when it binds its port.

| `turns`, first 20 s, one run each unless two are given | seed 1 | seed 2 |
|---|---|---|
| before | 60.4, 54.1 | |
| streaming stores, 24 lanes | 51.7, 59.9 | |
| the crew, its queue and shared serving threads | 46.9, 45.7 | |
| the table of descriptors | 32.6 | 32.0 |
| longer heads for faster sessions (`spare-copies.md`) | 30.2 | 29.3 |
| the same with `--secure` | | 38.0 |
| streams opened ahead | | 28.0 |
| the same with `--secure` | | 27.7 |

## Streams opened ahead

With security on, the first large fetch between two nodes waited for some thirty TLS handshakes, which the source's control thread does one at a time: even 130 MB took 30 ms. A node that is offered the head of
a large session now opens its lanes to that home in the background. That happens only in clusters of up to 16. **In a larger one, the first large fetch from each peer still pays about 10 to 20 ms for its handshakes.**
Doing them on several threads would mend that, but lets strangers use as many processors, and was not built.

## Where the tail is now

Of 28 ms: opening 2, **fetching 21**, the engine's check 1, appending 3.5. The largest fetches lack 600 MiB and run at 32 GB/s from end to end. Their first 4 MiB arrive after 4 ms. About a third of the slowest
turns are small ones that met another host's large fetch, which on separate machines they would not. Twenty threads instead of eight for an append did not help.

## A budget of processors

Seven eighths of a host is too much to take from its engines. The first 20 s of seed 1, one run each, on 32 quiet cores. The second figure is beside eight processes that spin.

| `processors` | `turns`, `tail_ms` | nodes' cores | on links of 100 Gbit/s, over the floor |
|---|---|---|---|
| 4 | 98 | 1.9 | 1.67 |
| 8 | 74 and 64 | 2.2 | 1.15 and 1.22 |
| **12** | **49** | 2.1 | **1.09** |
| 28 | 37 and 40 | 2.4 | 1.09 and 1.07 |

The budget bounds bursts, and hardly changes the processor time in all. Spinning neighbours cost no more than runs differ.
A quarter was tried first. It fills such a link, but whole runs of `turns` had 60, 51 and 59 ms, which is more than a tenth of Mooncake's best. The default is three eighths, and at most 16.
