# Ranks name their requests

[Bindings and rounds](one-version-for-all-ranks.md) guessed which of the ranks' lookups belong together, from counts and clocks. An independent tester (a model) found what that cost:

- At ten turns a second of 12,000 keys, the table was full by turn 75. Two ranks then missed 50% of their local blocks.
- All ranks missed everything for 15 s after a restart.
- Three orders of calls still mixed versions, and two engines of one name could store a block that neither wrote.

## Options

Only the last was built. The others fell to the counterexamples here.

| option | why not |
|---|---|
| Withdraw the promise | A mix did no harm in one small model. Hybrids and fp8 were not tried, and the promise was to stay |
| The first rank to ask under a name chooses, and the node remembers | A restart between two calls forgets the choice, and the next rank chooses again |
| Each rank looks, and the engine compares digests | Exact only if every caller does compare. It keeps eight searches, and SGLang's backend has no collective |
| A barrier for lookups, as for writes | Exact, but the fetch begins only with the slowest rank. The node must still compose a turn's several searches |
| **Rank 0 looks, and the others take its view by the request's name** | Chosen |

Only one party ever chooses a version. So the node's table is a mailbox: losing it, by a restart, by age or by its bound, gives an error.
It holds weak references, 32 bytes a chunk. Holding pins was the first idea, but a dead rank would then have pinned 15 s of the engine's reads.

Numbering a request's lookups was not enough. If rank 0 asks twice and another rank uses only the second answer, they mix. So rank 0's client remembers what it has passed on, and cuts off a second version.
That makes the pairing of calls a matter of hits only. It also lets turns of several ranks look for lost blocks again, which [had been taken back](bugs/ranks-disagree-on-lost-blocks.md).

Rank 0 passes a view on before it hashes it. Otherwise the others' hashing would follow its own.

An independent tester (a model) found two holes in the first version. With MLA every worker is rank 0 of 1, and a request did nothing there: now a named engine shares its lookups even so.
And a rank that came after rank 0 had released its view still trusted the node's check of that fetch.

Names of engines end in a checksum, so a name that was made up is refused. That replaced the check for namesakes, which could not see half an engine.

## What it costs

- A rank cannot look alone, unless it names versions. A tool reads whole blocks instead.
- A rank that asks what rank 0 never does waits, until rank 0 drops the request or its timeout passes. So the adapters count a hybrid's checkpoint before they resolve it.
- Opens are still paired by their count. A wrong pair gives `Moved`, and never a wrong block.
- Several ranks [need their engine's name](bugs/unnamed-engines-mix-their-parts.md#all-ranks-now-need-a-name), even in one process.

## Figures

`node::ranks` fell from 2,051 lines to 927. The client gained about 400.

A turn of eight ranks at home, with 3,000 held blocks and 16 new ones. The frames on the engines' sockets were counted with `strace`, over 20 turns.

| | 98f251a8 | now |
|---|---|---|
| with a session: frames to the node; from it | 78; 62 | 53; 49 |
| by keys | 48; 32 | 44; 32 |
| bytes to the node, either way | 850 KB | 114 KB |
| two busy ranks miss | 50% | 0% |

The first count by keys was 51. A rank that takes an empty batch now gets no pin, which saved seven releases.

`bench/long_turns.py --keys packed --adapter`, at home, on two cores of a machine with a load of 90 for its 32. Each is one run of 200 turns with tiny blocks, and includes this release's other changes. Trust the processor times most.

| ms a turn: median; node; all eight clients | 98f251a8 | now |
|---|---|---|
| session, 3,000 to 6,200 blocks | 51; 8.8; 34 | 19; 4.0; 14 |
| by keys | 35; 7.3; 26 | 16; 3.5; 11 |
| session, 10,000 to 13,200 blocks | | 22; 3.9; 16 |
| by keys | 43; 10; 42 | 19; 3.5; 14 |

On eight such cores the four medians were 14, 12, 19 and 14 ms, against a goal of 15. No quiet machine was to be had.
The ranks' own time, about 2 ms each, hardly grows with the context. Each still opens the session, takes two batches, reserves and appends.
