# A hybrid's state is not a cut

## The problem

A hybrid model replaces about 48 MiB at its session's end in every turn. To the node that was a rewind inside a chunk: the turn waited for a write,
the state was written although it would be gone in seconds, and the blocks that shared its chunk were written twice.
[Rewinds no longer wait](rewinds.md), but that leaves the writes.

## What was built

An append says how many of its last blocks are state. They begin a chunk, so the next turn cuts none. That chunk is listed with its stripe like any other, so moves, reads,
drains and marks need not know, and writing it later takes no commit. Only its write is put off, and memory takes it for unwritten meanwhile.

## When it is written

| option | why not |
|---|---|
| When the audit finds it among the next eighth of memory to be evicted. Not built | One long fetch evicts more than that between two audits, and a lost state costs its whole session |
| After some seconds of idleness. Not built | Tools and people pause for minutes, so most states would be written with memory to spare |
| **Once memory has evicted its own size since, or unwritten states take an eighth of it** | |

Unwritten chunks go last and are waited for, so the rule decides only wear, and a wrong guess loses nothing. Both tests look only at the oldest state.
A reservation that does wait for writes has all of them written, and so has a stop. A copy that loses its state without a known cut has it written too, so a lost notice strands no memory.
The first version also put off state that a fork had inherited, or that had blocks behind it. No turn replaces those, and a crash would have left a hole, so they are written at once.

## What a crash finds

| option | why not |
|---|---|
| A copy in a standby's memory. Not built | Every turn would send its state, and take memory twice where it is already full |
| An earlier state in the session's record. Not built | The blocks that follow have taken its positions, so engines would need a new call to read it |
| **Put one by its keys now and then, freed with the session** | |

Engines already step back by keys to the nearest checkpoint. The put shares the chunk, and happens behind the turn. Whether a state is such a *milestone* follows from
the session's size alone, so a new home needs no history: each time that passes a multiple of sixteen states. That adds a sixteenth to the writes, and a crash costs at most that stretch of blocks.
A rewind may drop the blocks before the last milestone, so its state is one too.

## What it gains

These are the runs of [rewinds.md](rewinds.md#what-it-gains), with their caveats. The middle column does not mark its state, and its turns do not read that either.

| `hybrid`, seeds 831, 832 and 833 | before | rewinds alone | with marked state | the last, over `workday` |
|---|---|---|---|---|
| `tail_ms` | 1,007, 735, 2,887 | 465, 375, 811 | 461, 373, 685 | 1.04, 0.97, 1.05 |
| median, ms | 64, 34, 138 | 2.0, 1.7, 6.8 | 1.8, 1.7, 4.7 | |
| GB written to disk | 5.60, 4.87, 5.54 | 5.59, 4.86, 5.60 | 4.54, 3.95, 4.56 | 1.03 each |
| messages a turn | 26, 27, 27 | 72, 69, 100 | 35, 37, 36 | |

So the time is gained by the rewinds, and marking state saves a fifth of the writes. No state was missed.

## The adapters

vLLM and transformers put each checkpoint and also appended it, so it was written twice. The latest is now the session's state. It leaves the device after the blocks, in an append of its own,
so the copy remembers where the replaced state stood. Sending it in batches would have given each batch its own milestones, so the adapter gathers it first.

They find it by the keys of the prefix and the state together. That needs no new call, and works for a decoder or a fork that does not know the session.

State alone would take from a rewind the checkpoint of the turn before. Without drives there is no wear to spare and no milestone, so there every checkpoint is still put too.

SGLang has no sessions, so its states are puts. One of over 64 MiB was never stored, and is now cut into blocks.

## After drive groups

Drive groups [broke milestones](bugs/milestone-in-another-group.md), and `hybrid` with them. These are single runs of seed 943, with `--shrink 8` and cut after 35 s, on a debugging build and a busy machine.

| | `workday` | `hybrid`, before the fix (two runs) | after it |
|---|---|---|---|
| `tail_ms` | 414 | 1,554 and 5,352 | 373 |
| median, ms | 6.4 | 8.2 and 19.5 | 4.9 |
| missed blocks | 0 | 4,291 and 42,873 | 0 |
| GB written to disk | 1.80 | 1.85 and 1.90 | 1.84 |

Two more seeds ran after the fix, while the machine's load average was near 500. Both traces then had tails of 3 to 13 s and missed blocks, `hybrid` more of them. So the fix has yet to be timed on a quiet machine.

## Left

Hybrids with speculative decoding are still refused. A trial with n-gram speculation on the CPU gave no result in four minutes, so nothing shows that they would be right.
The replayer charges a missed state its whole context, and does not step back, so milestones only cost it writes.
A turn's first blocks replace the old state. If it is aborted before its new one is saved, the next turn goes back to a milestone.
