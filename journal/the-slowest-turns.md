# Where the slowest turns spend their time

All figures are from `tensorkeel bench --turns-file` on a quiet machine with 32 vCPUs of an AMD EPYC, one run each unless stated. Runs of one
trace differ by about 5%. `../docs/benchmarks.md` has the final figures.

## `turns`

The baseline's tail of 51 ms was: waiting to start 0.2, open 1.7, **fetch 45**, the engine's check 1.1, append 3.1. So the fetch was varied first (seed 1, 20 s, no spares).

| change | `tail_ms` | nodes' cores |
|---|---|---|
| 24 lanes, twice | 58.0, 56.4 | 1.9 |
| 14 lanes | 60.0 | 1.7 |
| 8 lanes | 65.8 | 1.4 |
| 14 lanes, send buffers fixed at 512 KiB | 68.1 | 1.9 |
| 24 lanes, received into a cached buffer and then streamed past the cache | 67.3 | 2.7 |
| the same with 14 lanes | 92.0 | 2.8 |

Three times the lanes gain 13%, and fetches run at 16 GB/s whatever their size, so the limit is the machine's memory and not our threads. We kept 16 lanes, which leave room for a second fetch.
**That conclusion was wrong, and so was the one on streaming stores below:** see [a-faster-fetch.md](a-faster-fetch.md).

**A wrong guess:** some turns that lacked only 100 MB took 60 ms, which looked like a delayed acknowledgement or a retransmission timer. The kernel counted no timeout in any run. The likelier cause, which we did not
confirm turn by turn, is that they overlapped another host's large fetch: on one machine all hosts share one memory bus.

**Streaming stores lose on receive and win on append.** The kernel has to copy received bytes somewhere first, so bypassing the cache adds a copy there. An append copies anyway. At four times the load (15 s), with both changed,
the append's share of the tail fell from 16.5 to 8.4 ms, the median turn from 11.1 to 8.1 ms, and the engines' processor time from 7.4 to 5.4 cores. Only the append side was kept (0d41339), with a 16 KiB bounce buffer added so that what is hashed
is what is stored. The other variants were throwaway patches.

What is left is to fetch less: see `spare-copies.md`.

## Under more load

At load 4 the tail was 210 to 320 ms, nearly half of it a session's turns queuing behind one another. With the faster fetch it is 54 ms over the first 10 s.

At load 6 the run still collapses, and it is memory that gives way, not the processors: nodes use only 4.5 cores, and calls end in `Full` thousands of times. Once turns queue, the sessions that should have left a host or been freed
are still there while others arrive. Each that arrives holds what it has fetched so far, so several can keep one another from finishing, and some turns try again for 15 s or more.

**A wrong guess** was that the replayer's pins, kept while it retries an append, make the deadlock. Letting go of them made it no better (28 s against 19, scaled down on four cores). What it needs is admission: a fetch
should wait until all of it has room. That proved to be only a part: see [overload.md](overload.md).

## `failover`

Two thirds of the tail is the rule that a failed host's turns are redirected only after a second, which no design can change. Of the rest:

- Recomputing missed blocks was 31 ms of the tail, and is 17 with standbys.
- Fetching was 29 ms, much of it half a second spent by each host in finding out for itself that the paused host is silent. But its backups had found that out long before and taken its shards, which every node
  can see. A silent source that has lost its shards is now given up after 100 ms (db1611d), and fetching is 17 to 19 ms.
- A bystander waits at most 250 to 350 ms, which is one lease. `simulator.md` has the lease against needless takeovers.
