# The blocks that a rewind keeps were lost with their copy

**How it showed.** A session of 16 blocks on the drives was cut to two. After faults of its home alone, it had none. Both ways had been suspected from reading [the design](../rewinds.md).

## The commit lands late

The copy is written before it is listed. But a claim means that the record lists the chunk already, so two censuses erased the copy, 4 s after its write. The commit then landed, and the original was erased too.

The scene is narrow. The request must be on its way when its sender stops, or that cancels it after 2 s. And it must land before the owner makes its own copy, after about 14 s.
Delays of 10 and 15 s showed nothing. One of 7 s lost the blocks in 5 seeds of 5.

| option | verdict |
|---|---|
| Look for the copy again after the commit, and write it from memory | Not built. The sender may be paused or dead |
| Give the commit a deadline, and the claim a longer life | Not built. It rests on clocks |
| Log the intent first, so that marks list both | Not built. It takes a second commit, a field in each record and a way to abandon it |
| **The claim names the original, and holds while the record lists that** | Chosen. One commit both ends it and lists the copy, so no moment lies between |

**Cost.** A holder's rounds are censuses until the replacement. A claim has one more byte.

**Left.** A holder that restarts during the delay forgets the claim. That loses its fragment, which is then made again.

## The copy has less parity

A home whose large packets are lost could write only to its own drives. That copy was readable, so it was listed, and the others erased the original. Then the home lost power: 4 seeds of 5.
The 24 earlier stories had missed this because their faults were on one holder, around which a writer cuts narrower with parity.

A copy is now listed once it has its group's parity, or as much as its original if every holder has answered, has stopped or has been deposed. Comparing with the original alone would fail a home that cannot hear the holders.
A copy that falls short stays claimed, so repair can complete it.

**Cost.** While holders that have the original take no writes, the blocks that were cut off stay. At first they also stayed while one of two hosts was stopped.

**Tests.** The last three stories in `cuts.rs`, and `a_copy_that_is_not_listed_yet_stays_while_any_record_that_has_claimed_it_lists_its_original`.
