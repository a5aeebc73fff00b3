# The oldest fetch first, and a host's own fragments

`workday`'s slowest turns wait for about 5,000 blocks. If no two fetches met, the tail would be 329 ms. It was about 450.

## Measuring without a quiet machine

On a busy machine the first change below seemed to gain nothing, 445 ms against 437, as two earlier attempts had. So the trace was replayed on the [whole-node simulator](whole-node-simulator.md),
by a throwaway story of forty lines. Computing takes no time there, so it shows what the order of bytes is worth and nothing else.

| `workday --shrink 4`, seed 1, the first 60 s, simulated | `tail_ms` | sent, GB | read from drives, GB |
|---|---|---|---|
| before | 422 | 10.30 | 3.72 |
| the oldest first by ages, and own fragments | 371 | 10.14 | 3.98 |
| by stamps instead of ages, and the first changes for [forks](forks-onto-every-host.md) | 367 | 10.17 | 3.98 |

## The order

Only a receiver ordered its fetches, and only those from peers. Two that met at a source shared its link, and so did one from a peer and one from the drives.

| option | |
|---|---|
| A source admits two fetches at a time | It cannot know that an admitted one is held up at its receiver, so its link idles |
| **Every link gives each piece to the oldest fetch that has one ready** | No link idles, and no message is added. It needs `link_rate` |

A receiver gives lanes to two long fetches, so that the second can use what the first leaves. Those that wait get a thirty-second of the link between them, so that no pull of fragments times out. Short fetches wait for nobody.

**A mistake.** At first a pull gave its fetch's age, and ages within 3 ms counted as equal. But a pull can wait longer than that on its way, and one lane of a fetch then starved behind its siblings, for up to 700 ms.
A stamp from the receiver's wall clock is the same on every link. A wrong clock gives its host's fetches a fixed place in the order, and nothing worse.

## Own fragments

[An earlier attempt](fewer-bytes-for-the-tail.md#the-hosts-own-fragments) read such chunks wholly from drives, for a fifth to a third more reading. Now the receiver reads only its own fragment,
and the source cuts the chunk from its memory and sends the others. That costs 7% more reading. It saves a sixth of the wire with 6+2 and a third with 3+1, on hosts in the session's group.

Two of a fetch's four lanes may be at the drives, and a lane that finds both places taken goes without. So slow or hung drives need no judging. If the fragments do not fit together, the transfer counts as broken and the chunk comes whole.
A chunk that comes from a forwarder is not cut, since that would need all of it first.

## In overload

At `--load 1.5 --shrink 8`, simulated for 25 s, the order alone takes the tail from 3,768 ms to 2,291. 197 turns missed blocks or failed, against 165 without it. Why was not found.

## On real processes

The first 33 s of `workday`, seeds 4101 to 4103, on a quiet machine of 32 cores with `forks` running beside it. Old and new took turns, and the new has all changes to the data path.

| | `tail_ms` | `p99_ms` | a host's cores for payloads, at full size |
|---|---|---|---|
| before | 324, 555, 416 | 258, 381, 299 | 18, 32, 27 |
| after | 309, 570, 387 | 243, 378, 278 | 19, 31, 28 |

That is far less than the simulator gains, and nothing on one seed.

**A spoilt measurement.** To save time, `workday` with sessions, by keys and with fp8 then ran all at once on that machine. Both builds missed up to 3 to 6% of their blocks, and had tails of 1 to 9 s,
probably because 48 hosts shared one drive. Those runs say nothing of the aims. So the whole trace, the tail by keys and a cluster's saving with fp8 are still to be measured, each alone.
