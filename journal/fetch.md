# Fetching runs

The slowest 1% of `turns` lack about 800 MB each, so this path is the main job's tail. At Harbor's counts the same
path moves 42 KB sessions, where a thread or a second round trip would be the whole cost.

All figures come from `cargo run --release -p tensorkeel-node --example fetch_rate`: 1.3 GB in 2 MiB blocks over
loopback, CPU time for both ends together. The 32-core machine had between 3 and 100 other runnable threads, so wall
times vary severalfold and mean something only beside the bare sockets of the same run. CPU time was much steadier.

## Where it stood

This is before [the changes that doubled its rate](a-faster-fetch.md), which also replace what is said below of lanes and of hashing.

| session | fetch | bare sockets, 24 streams |
|---|---|---|
| 620 blocks of 2 MiB | 43 ms, 0.41 CPU s/GB | 57 ms, 0.54 |
| 8,000 of 32 KiB | 12 ms, 0.45 | 19 ms, 0.67 |
| 20,000 of 4 KiB | 10 ms, 0.66 | 20 ms, 1.29 |
| 667 of 64 B, in the control link's reply | 0.29 ms | |

The bare sockets make one `write` and one `read` a block, which flatters us on small blocks, and divide the work
statically, which does on a busy machine. The fetch hashes every byte and they do not.

## `write`, `sendfile` or `vmsplice`

The expectation, from an earlier single-stream measurement, was that `sendfile` saves CPU but is slower end to end.
With many streams that was wrong. Two runs of each, with 16 lanes:

| sender | CPU s/GB | fetch's rate over bare sockets' |
|---|---|---|
| `writev` | 0.80, 0.66 | 0.86, 1.22 |
| `sendfile` from the arena's `memfd` | 0.41, 0.42 | 1.50, 1.37 |
| `vmsplice`, then `splice` | 0.41, 0.40 | 1.50, 1.59 |

Over all the runs of that sweep `writev` took about 0.70 CPU s/GB and `sendfile` about 0.44. `vmsplice` was no cheaper,
and needs a pipe for each thread and `unsafe`; it was a throwaway patch. The `writev` version is `dbba8c0`, and
`5162184` replaced it. Stretches under 64 KiB are still gathered and copied (that threshold is reasoned, not measured).

`sendfile` returns while the socket still refers to the arena. Were the run freed and overwritten then, the receiver's
hash would catch it, but as a needless miss. So a pull now ends with a receipt, and the source holds the runs until then.

At first it held them for 30 s at most, the stream's timeout. A reader that was paused for longer then read whatever had
taken their place, and only its checksum noticed. Now the stream itself keeps the runs, past a failed exchange, until
the peer answers or closes, or TCP's keepalive finds its machine gone. It needs no thread for that. We rejected two
shortcuts, by reasoning. Waiting for an empty send queue, or resetting the connection, is enough between machines. On one
machine, however, the receiving socket acknowledges pages without copying them, and gives them to its reader even after a
reset. The price is that a paused node pins the runs of its open pulls, as a paused engine pins its views.

One case is left to the checksum: two nodes on one machine, the reader paused, and the virtual network between them cut
until keepalive gives up. The weights' relay and encrypted streams copy into the socket, and never had the hazard.

## Lanes and sizes

With `sendfile`, one lane moved 3.0 GB/s, four 8.5 and eight 19. As a ratio to 16 bare streams on a saturated machine,
twice each: 12 lanes 1.16 and 1.05, 16 lanes 1.26 and 1.29, 24 lanes 1.29 and 1.60, 32 lanes 1.78 and 1.56. Part of that
is merely taking a larger share from other processes. We use three quarters of the cores, up to 24.

Hashing after 64 KiB, 1 MiB and 4 MiB cost 0.50, 0.43 and 0.50 CPU s/GB, against 0.41 to 0.46 after 256 KiB, which stays.
Transfers of one run (4 MiB) and of up to 32 MiB cost 0.46 and 0.40; we stop at 8 MiB so that lanes change hands
quickly. Fixed send buffers of 256 KiB and 1 MiB showed nothing beyond the noise, so the kernel tunes them.

## The control thread hands out all work

The first idea was worker threads that pull from a shared queue and pipeline their requests. It was dropped on paper:
who holds what, and who has gone quiet, would have lived both there and on the control thread. Instead one pure `Plan`
starts each transfer, and memory is reserved only then, so the first byte waits for one transfer's eviction and not the
whole session's. A lane idles for a round trip between transfers, and the other lanes cover that. A single lane kept
1.16 cores busy, so on loopback pipelining has little to win. Over long round trips this has not been measured.

Turns are served in the order in which they would finish under equal sharing (the fair sojourn protocol). Equal sharing
itself makes two large turns both finish late, and first come, first served makes small ones wait. Reasoned, not measured, and [since replaced](#the-order-of-long-fetches).

## Slow or silent

A timeout on the stream cannot tell a paused source from a capped link or a busy one, so streams decide nothing. While a
source is awaited, the plan ticks every 10 ms:

- after 2 ticks without an answer or a byte of payload, it pings on the control link;
- after 5, other holders take over what they have, and the source's transfers stop counting as lanes;
- after 45 punctual ticks without any byte on the link, or 250 of any kind without an answer, its runs are missing, and
  later fetches pass over it for 3 s or until it answers.

Counting ticks instead of time means that a node's own pause is one tick. What remains indistinguishable from a pause is
a source whose control thread does not run for half a second while this node's runs punctually.

## The order of long fetches

Without copies of heads, `turns-capped` stood at 1.3 to 1.5 times its floor. A lone fetch ran at the link's rate, so the rest was fetches that met, and copies left behind that had been evicted.
The fair sojourn order had been chosen by reasoning about the mean. The tail is made of the largest fetches, and that order lets every smaller one go before them.

| tail over floor, seeds 1, 2, 3 | a fluid model | `--shrink 4` on 8 cores, one run each |
|---|---|---|
| fair sojourn | 1.25, 1.21, 1.41 | 1.37, 1.28, 1.46; and 1.37, 1.29, 1.55 |
| equal sharing | 1.30, 1.27, 1.44 | |
| the one that would finish last first | 1.35, 1.31, 1.50 | |
| first come, first served, and each keeps one lane | | 1.37, 1.29, 1.48 |
| first come, first served, strictly | 1.21, 1.21, 1.31 | 1.33, 1.27, 1.41 |
| **the same, but a turn gets its lane once those before it are late** | | **1.30, 1.27, 1.42** |

On real processes, fetches of up to 20 ms went first in the last three rows. The strict order would let one slow source hold up every other fetch, which the last row prevents.
At full size it has 1.31, 1.27 and 1.32. `workday --shrink 2` did not suffer: 515, 466 and 467 ms before, and 500, 453 and 467 after.

Keeping the copies that large sessions leave behind gained another 3% in the model. It takes memory from standbys, and would gain nothing in a large cluster, so it was not built.
