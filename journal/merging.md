# Merging small chunks

**The problem.** The directory, the marks and the holders pay for each chunk. A chunk may have 32 MiB, but the median append has 11 blocks, so with blocks of 57 KB most stay small.
[A model](large-chunks.md) gave 44 million fragments on 28 TB, and 10 million if idle small chunks are merged, for 1.19 times the writes.

## What was built

The home copies a run of small chunks into one, writes that, and commits `Replace`, as for [a cut](rewinds.md). `Replace` now names a run, and a part is a run of one. No stored format changed.

| question | options | chosen, and why |
|---|---|---|
| The marks of the merged chunks' first keys | Drop them, and count back from sampled keys. Keep them | **Keep.** A chain's merged chunk may begin with dead blocks, and a query may enter it where a turn began. Both then have a hint with a position. It costs about 46 bytes for each append |
| For how long holders keep a copy that is not listed yet | While the record lists the first original. The last | **The last.** With the first, a truncate that refuses the merge would leave the blocks that it has cut off on the drives for good |
| When the copy counts as written | As for a cut, with as much parity as its original. On every holder | **Every holder.** A cut must hurry, and a merge can wait for a host to come back |
| The copy's identity | That of its first original, as a part's copy has. Its own | **Its own.** After a rewind, two merged chunks with one beginning and one length would otherwise pass for the same in an old list |
| A reader that has listed the small chunks | Refuse the merge after a recent listing. Keep them on the drives for a while. Ask again after a miss | **Ask again.** The others only narrow the window. A session's miss asked the directory already |
| How a spare tells a merge from a rewrite | A new stamp in the record. The epoch of the last truncate. Its own entry among the holders | **That entry** says how many of its blocks still stand. If the ids show fewer, it takes on the record's list. The epoch fails for every turn that rewinds |
| The copy's place in memory's order | As a new use. That of the originals | **Theirs,** or a merged session would outlive a more recent one |

## What it gains

`bench/cold_blocks.py` puts the recorded turns by keys on eight hosts with 6+2, twice 6.8 million blocks, and gives what the second round adds. Each side is one run of a release build, side by side on a quiet machine.
`archive` cannot show this, since its set-up puts whole contexts.

| | without merging | with it | the model | goal |
|---|---|---|---|---|
| blocks a chunk | 67 | **271** | | 250 |
| million fragments on 28 TB, with blocks of 57 KB | 44.0 | **10.9** | 44; 10 | 11 |
| payload written over payload put | 1.00 | 1.19 | 1.19 | |
| heap of a cold block, in all nodes | 35.3 B | **15.5 B** | | 20 |
| its resident memory | 49.8 B | **25.4 B** | | 32 |
| missed, of 180 contexts that other hosts read back | 0 | 0 | | |

The fragments are extrapolated for blocks that are stored raw, on drives that are not full. Packed bf16 fits 45% more blocks, and so has as many more fragments. Adapters that save after every step were not tried.

**It does not shorten a turn.** These are single runs of the whole `archive` with `real_block_bytes=57000` and seed 7411, on a quiet machine. Neither missed a block.

| `merge_after` | `tail_ms`; the floor is 8.3 and the goal 12 | `p50_ms` | GB written | the nodes' µs a turn |
|---|---|---|---|---|
| 13 s, which is ten minutes as the trace shortens pauses | 25.8 | 2.9 | 21.6 | 5,105 |
| never | 25.0 | 2.9 | 21.2 | 4,973 |

Of that tail 20 ms are the resolve, mostly waits for drives and sources, and 3 to 4 the append.

## What reading the code found before any test

- The owner frees a record whose chunks nobody has. It could have asked about the small ones, and freed a merged session. `Seen` now has the number of chunks.
- A put took a rival's versions only if one of its chunks began with the same key. The rival's hint now comes with its position.
- Catching up dropped a copy's bytes from the first other id on, also those of later chunks that nothing had touched. It now keeps what is still listed.
- A copy whose home had died would have stayed for as long as its session. Only some holders would have its claim, so repairs would make it and censuses erase it, again and again.
  A merge's claim now ends after five minutes, and a home commits nothing that it began over 75 s ago. That rests on clocks, but can only cost a miss.
- Four merges at once would be four a second with tiny blocks, since a small write waits a second for its batch. The limit is now one of bytes.

**A wrong guess.** A story showed the merged chunk evicted first, and the order was suspected. The story's fifty quick appends had made the balancer move its session away.

## What is given up

- A chunk is lost whole, so a loss beyond the parity costs more blocks of a session.
- A superseded handle's repeat of an append gives `Moved` once that has been merged.
- A hybrid's milestone that was put while its session's shard was silent ends with the merge, since its anchor has gone. Sparing it could bring back one that a truncate had ended.
- A branch from a host that still lists the small chunks does not inherit them. They are found through the origin.
- A fork or an heir on another host keeps the small chunks, so those blocks are on the drives twice.
- What leaves memory before it has been idle for `merge_after` is not merged.
- A merge renews its record on the drives, by `merge_after`.

## A test that was wrong

The story that a turn at home takes eight messages failed with nine. It left out leases' beats but counted their renewals, so it depended on its seed: the code before merging failed on one of six. It now leaves out both, with the same bound, and passes on eight seeds.
