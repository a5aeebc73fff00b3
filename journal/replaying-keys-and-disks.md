# Replaying keys and disks

## Keys stay in spans

The replayer kept three hash maps with an entry for each key, two of them behind one lock each. That suited `conversation`. `harbor --by-keys` has
67 million keys and looks up 11 million a second, so by arithmetic the maps would have taken about 10 GB, and every thread would have queued for them.

Now whatever follows from the trace alone, such as which keys are old enough to be missed, is worked out over ranges when it is read. What was put is a map from
ranges of keys to calls, under 1,024 locks. A key costs its acknowledged version, as a session's block does, and two bytes on each host that has held it.

Those two bytes are a fingerprint of the block's version and address. A set of ranges would have been smaller, but could not tell that a block had been evicted and
had come back, and those are the blocks most worth comparing in full. A fingerprint for each 32 keys would have had a growing context's end probed again at every turn.

The old check had a hole. A put that loses is told the winner's version, so the loser's bytes under the winner's version passed. The version is now worked out from the bytes in that case.

Measured on a machine with a load average of 140, without link-time optimisation, and at a tenth of the rate, because the node of that day collapsed at the full one:

| | replayer's processor time a turn | its memory, with a pool of 320 MiB |
|---|---|---|
| `harbor --hosts 10`, sessions | 0.65 ms | 427 MiB |
| the same by keys | 0.89 ms | 421 MiB |
| `workday --by-keys`, 2,000 keys a request | 4.2 ms, or half a core at the full rate | 443 MiB |

That time includes the client's copying and hashing. The profile showed keys being cloned a byte at a time, which was mended afterwards.

## Mooncake with SSD offload

The trace was a quarter of `workday`: four hosts and 25 s. The machine's load average was between 60 and 135, so **these times rank nothing**: a plain put took 47 ms.
Misses and bytes do not depend on that as much. Each is one run, with 1,077 turns.

| offload | promotion | free copy | batch | `tail_ms` | missed | read from disk |
|---|---|---|---|---|---|---|
| on eviction | yes | 1 s | 256 | 71,000 | 0 | 7.0 GB |
| the same, one file with offsets | yes | 1 s | 256 | 62,000 | 0 | none: the page cache served it |
| on eviction | yes | 8 s | 256 | 2,900 | 0 | 1.8 GB |
| the same, evicting at 80% | yes | 8 s | 256 | 6,000 | 0 | 1.6 GB |
| on eviction | no | 8 s | 256 | 18,000 | 0 | 1.4 GB |
| on eviction | yes | 8 s | 64 | 19,000 to 22,000, three runs | 0 | 1.5 GB |
| at once | yes | 8 s | 64 | 18,000 | 3.5% | 0.6 GB |
| at once | yes | 8 s | 256 | did not end: transfers kept failing | | |

So it offloads on eviction, into buckets, with io_uring for direct reads. Its engines keep their free copy for 8 s, which is the kinder reading of "idle":
it then fetches for about the same turns as we do.

## KVCR

KVCR 0.1.1 did not finish that trace in 200 s. Two hosts with 8 MiB each, and sessions of 128 blocks, showed why.

| | |
|---|---|
| a session from the host's own disk | 22 ms |
| from another host's memory | 36 ms |
| from another host's disk | every block missed: a peer is served from memory alone |
| storing 256 blocks in full memory | 813 ms |

It keeps one eviction in flight, of one block, and its progress thread sleeps for a millisecond when idle. That is about 320 blocks a second on a host,
and `workday` appends about 650 there, before any session that moves in.
