# One crash freed a fork with all that only it listed

**How it showed.** A parent of 20 written blocks was freed. Its fork got one more block, and its home was killed before that was written. After `forget_lost_after` the fork was freed, and the 20 blocks were erased.

**Found by.** An independent tester of [the fix for living homes](fork-freed-with-its-inheritance.md). It is older than that.

**Cause.** A dead home's fork was judged only by what it had appended, [so that a prompt in use does not keep it listed](orphan-chains-stay.md).

**Fix.** The drives are also asked which of the inherited chunks they keep for this session alone. Any of those keeps it.

**Test.** `a_dead_host_s_fork_stays_while_the_drives_have_blocks_that_only_it_lists`.

**Cost.** `Locate` has one more field, and such a fork takes one more search in each sweep.

**Twins.** Two such forks each saw the other's reference, so this fix kept neither: in 12 of 20 families both were freed.
[The owner's collector](../freeing-idle-records.md#forks) has replaced it. An inherited chunk keeps a fork unless another record goes on using it.
Its test is `twin_forks_keep_what_they_share_after_a_crash_has_taken_their_own_blocks`.
