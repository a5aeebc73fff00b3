# A new fork is erased while its shard is down (open)

**How it shows.** A host was paused during its fork, which landed. The owner of the fork's shard was paused too, and the parent was freed. The holders erased the fragments after 32 s.
Once the owner had resumed and the forker was killed, none of the fork's four blocks could be read. Its blocks were read in a run where the forker was resumed instead.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** The fork had not claimed its chunks, and [a census waits only 30 s](../marks.md#the-design) for a silent shard.

**Test.** `known_issues/new-fork-erased-while-shard-down.py`, which is expected to fail. If the forker is paused after its call, the fragments outlast 131 s.

**Why it is open.** These were weighed by reading, and none was built.

| considered | why not |
|---|---|
| Wait for every silent shard | Any shard that is down then keeps all freed blocks on the drives, [as it does after a start](returning-host-keeps-freed-blocks.md) |
| Claim the chunks before the commit too | It doubles a fork's messages to the holders. A census between that claim and the commit still clears the claim |
| Claim first, wait for the holders, and have them keep the claim until the fork's shard has refused or applied it | It would be complete, but needs a new message and a round trip in every fork. This is left to try |
