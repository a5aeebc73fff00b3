# A host whose drives hung put no milestones

**How it showed.** Its blocks reached the other hosts' drives, but after its crash there was no state to resume from.

**Found by.** An independent tester (a model).

**Cause.** A node whose drives had all failed was treated as one that has none.

**Fix.** Only a node that was given no drives skips milestones.

**Test.** The story `a_host_whose_drives_hang_still_puts_milestones`.

**Cost.** None.
