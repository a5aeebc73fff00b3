# Forks onto every host

In `forks`, a context of up to 11,000 blocks is forked onto 32 hosts within half a second. A [broadcast chain](relaying-contexts.md) formed, and siblings on a host already fetched once. Yet the tail was 1.7 times the floor.

These are the first 34 s of `forks --shrink 4`, [replayed on the simulator](oldest-fetch-first.md#measuring-without-a-quiet-machine). One copy of the longest context takes 461 ms. Each row adds to the one above it.

| | `tail_ms` |
|---|---|
| before | 1,301 |
| the oldest fetch first, on four lanes instead of three | 1,886 |
| a forwarder samples only a pull's first chunk, and sends steps of 32 KiB | 827 |
| all members take the chain's age | 811 |
| only the forwarder describes a referred chunk | 977 |
| stamps instead of ages | 727 |
| forwarded transfers of one chunk, and the node's sizes in bytes shrunk like the trace | 721 |
| **only the best source's chain is followed** | **497** |

Shrinking a trace makes each hop four times as long, so the first rows overstate what hops cost at the trace's own size.

**The last cause was found by looking, after three guesses.** A table of each pair's bytes in each 50 ms showed rates halving down the chain. A fork's record lists the hosts of earlier forks as holders.
Those answered for the chunks that they had already sealed, and so fed two or three hosts each.

The guess about descriptions was half right. They were a fifth of a copy on the source's link at the trace's own size, but removing them only uncovered the lanes that starved.
Its price is a round trip when a forwarder fails. Transfers of one chunk showed no gain of their own.

A chain now holds every member's link for a copy's time. So a session that changes host meanwhile waits that long, and such turns are about a twentieth of the tail.

Counting every forwarder's fetch as a second old, so that a chain passes older fetches too, gained nothing: 489 ms against 485 on another seed. It was not kept.

## On real processes

The first 33 s at the trace's own size, seeds 4101 to 4103, on a quiet machine of 32 cores with `workday` running beside it. Old and new took turns. The floor is 461 ms.

| | `tail_ms` | `p99_ms` |
|---|---|---|
| before | 761, 689, 724 | 555, 570, 584 |
| after | 733, 617, 590 | 494, 425, 400 |

**That is 1.28 to 1.59 times the floor, and the aim was 1.25.** The simulator gives 485 ms for the first of these seeds.
