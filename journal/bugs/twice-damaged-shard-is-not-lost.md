# A shard that was damaged alike in both copies stayed saved

**How it showed.** Loads gave `Unavailable` for ever, and a prune deleted the last sound version.

**Found by.** An independent tester (a model).

**Cause.** A holder that had not restarted was never asked.

**Fix.** Holders are always asked. One denies a file once it has read wrong bytes, and could not mend them although every other holder answered.

**Test.** `a_shard_that_is_damaged_alike_in_both_copies_is_lost_until_it_is_published_again`.

**Cost.** None.
