# A new fork is erased while its shard is down (open)

**How it shows.** A host was paused during its fork, which landed. The owner of the fork's shard was paused too, and the parent was freed. The holders erased the fragments after 32 s.
Once the owner had resumed and the forker was killed, none of the fork's four blocks could be read. Its blocks were read in a run where the forker was resumed instead.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** The fork had not claimed its chunks, and [a census waits only 30 s](../marks.md#the-design) for a silent shard.

**Test.** `known_issues/new-fork-erased-while-shard-down.py`, which is expected to fail. If the forker is paused after its call, the fragments outlast 131 s. No fix was tried.
