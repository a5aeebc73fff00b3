# Loads did not find the only copy of a version

**How it showed.** A host had taken the last copy, and no second host was left with which to record it. Loads elsewhere gave `Unavailable`.

**Found by.** An independent tester (a model).

**Cause.** A load asked only listed holders and its own disk.

**Fix.** A load that stalls asks all members, and takes the shards from whoever shows them.

**Test.** `a_load_finds_the_only_copy_although_no_record_can_list_it`.

**Cost.** Such a load first stalls for 2 s for the manifest, and again for the shards. While holders are silent, it asks all members at doubling intervals.
