# A repair passes over a chunk that changes records

**Symptom.** After a host's loss or an undone drain, and a long rest, the loss of one more host costs a fork its blocks. Its chunk had stayed without parity, or with two fragments on one host, until the next routine round ten minutes later.

**Found by** the [`endurance` campaign](../whole-node-simulator.md), in 2 of its first 525 seeds on the code that had just replaced references by marks.

**Cause.** A repair walked the holder's marks, and called a stripe done at the end of the walk. There were two ways to be left out:

- The walk took a list of records, and looked at each later. A chunk whose record was forked and freed in between belonged to none on the list.
- A chunk that a census had missed was skipped, since it seemed about to be erased. But a census also counts a miss while a shard is silent, as it is during any handover. When the mark came, nothing called for another round.

The first guess was wrong: that the new holder had been excluded for a failed write. Printing each placement showed that the chunk was never looked at.

**Fix.** After the records, the walk goes through all chunks in their own order, which no fork changes, and visits those that it has not seen. A mark or a claim for a chunk that was missed makes its stripe due again, without eviction.

Two other ways were weighed. Leaving a stripe unfinished while it has any unseen fragment would repeat rounds for as long as anything waits to be erased, which under load is always.
Repairing what only an unsure census has missed would write freed blocks again after every takeover, and would not close the first way.

**Test.** `chunks_that_pass_from_fork_to_fork_during_a_repair_are_repaired`, and two tests of the inventory.
