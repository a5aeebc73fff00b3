# The undo of a drain erased fragments that nobody had taken

**How it showed.** `drain --undo` in the middle of a drain lost blocks, with no host stopped.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** After the undo the node was among those that stay. So it found that one of them had each fragment, namely itself.

**Fix.** A handover ends with the drain, and does not count the node itself.

**Test.** `a_drain_that_is_undone_halfway_loses_no_fragment`.

**Cost.** None.
