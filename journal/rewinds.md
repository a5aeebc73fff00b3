# A rewind does not wait for the drives

## The problem

A truncate or a fork that ends inside a chunk must get the blocks behind it off the drives, and the drives keep chunks whole. So the call copied the blocks that stay,
listed the copy, and waited until that was written, behind all other writes. In a run of `workday`, 40 of the 141 slowest turns were such rewinds. In `hybrid` every turn is one.

The wait did not even make it safe. It ended after 1 s, and [the copy could then die with its home](bugs/kept-blocks-die-with-their-home.md). Without room for the copy,
[the blocks that were cut off stayed](bugs/cut-blocks-stay-on-disk.md) if the home ended.

## Options

| option | a rewind takes | why not |
|---|---|---|
| Write the copy first, as urgently as a turn. Tried as a patch | 7 to 9 ms, from 35 to 62 | Other appends take 1 ms. It still needs the bytes and room, and both bugs stay |
| List the copy, and keep the original marked beside it. Not built | a copy of up to 4 MiB | Every reader, also by keys, would need a second way to the same blocks |
| Commit a second truncate behind the turn, as a full memory did | a commit | Other hosts drop their spares of all that follows, and it counts as a use |
| **List the part, and replace that one entry later** | a commit | |

The last takes the path that a cluster without drives always took, so every reader knows parts already. The original is marked because it is listed. Marks needed no change.

## How it works

`SessionOp::Replace` names the epoch, the place and the original's id. It is neither a truncate nor a use, so any node may ask. The home does so 2 s after the cut, once it has seen the copy on the drives.
A bit in the list says that an entry is a part. The owner looks for those, and does the same for a record that has been idle for 8 s. So nothing depends on the home, or on a message.
At first that was all, and a session that changed hosts every second was neither idle nor at home for long enough. So the owner also acts on a part that it has seen for half a minute.

**The trap** is a copy of the list that has not heard of a replacement. Catching up cuts a copy at the first id that differs. For a former home that drops bytes which may be the only ones,
and for a paused home it would shorten the session under a current handle. Epochs cannot tell a replacement from a rewrite, since the rewind itself truncates in the same epoch.
So a copy's entry keeps 31 bits of its first original's id, in what was padding. Two entries with the same bits and first key count as the same place. The copy then takes the
directory's id and drops its own bytes, so even a collision lists only what was committed.

## What it costs

- One more commit for each such cut, off the turn's path.
- An original that was still queued is now written whole, and erased again.
- The blocks that were cut off stay 2 s longer, or 20 to 40 s if the owner must act.
- A part that format 9 stored has no bit. Its next home still finds it by the chunk itself.
- A hybrid that does not [mark its state](state-is-not-a-cut.md) cuts a chunk in every turn. Its messages rise from 26 to 70 a turn, and its nodes' time by 15%. `workday` has a tenth more messages.

## What it gains

Commit 6ee2b35a against the same with this change and that for state, which neither trace uses. They took turns on a machine of 32 cores.
Each trace was made with `--shrink 4` and cut after 60 of its 120 s, and three ran at once. So the figures compare only with each other.
During seed 833 the machine's host was short of processors, for both sides.

| seeds 831, 832 and 833 | before | after |
|---|---|---|
| `workday`, `tail_ms` | 585, 403, 1,301 | 443, 384, 651 |
| of which in the append | 324, 107, 360 | 26, 43, 198 |
| `hybrid --set state_blocks=0`, `tail_ms` | 1,023, 728, 2,874 | 465, 375, 811 |
| its median, ms | 61, 33, 130 | 2.0, 1.7, 6.8 |

The bytes written to disk are within 1%. No run had a wrong block or a failed turn, and only the old side missed blocks, on seed 833.

## What it got wrong

A copy was listed once it could be read, even with less parity than its original. One simulated run of 50 missed a block whose fork had cut its chunk just before a link and a drive failed.
A fix was built and not kept, since 24 stories passed without it. None of them lost packets, as that run did. [One that does loses the blocks](bugs/rewinds-copy-is-lost.md), and so did a late commit. Both are fixed.
