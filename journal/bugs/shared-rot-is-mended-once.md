# Damage to a shared shard was mended for one version only

**How it showed.** A bit flipped in a file that two versions share, and a read found it. One version was deleted, all was reported as settled, and the other holder lost its disk. The version that was left was lost, 4 of 4 times.

**Found by.** An independent tester of the promises.

**Cause.** The versions have hard links to one file. Only the name by which it was read counted as damaged, and mending gives that name a new file. The others waited for the scrubber, which can take hours.

**Fix.** Whatever finds a file damaged reports every other name of that file. Each is reported once until it is intact again, so that those which cannot be mended do not keep each other busy.

**Test.** `damage_is_reported_once_for_each_placement_group_that_shares_the_file`.

**Cost.** After damage, each placement group that shares the file is verified once more.
