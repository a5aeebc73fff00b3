# A holder that was cut off from etcd counted no saved shard

**How it showed.** A node was cut off from etcd only, and became one of the two holders of a new version. Its `saved_shards` stayed 0, which says that it may be taken away.

**Found by.** An independent tester of the operator's tools.

**Cause.** A receipt needs no etcd, but the tally counted only what the node had read there as saved.

**Fix.** Once a call to etcd has failed, the status counts all files that are not in the tally, as saved and as unsettled. That ends when the records of new and open uploads have been read again.
A drain is as it was: it asks etcd before it calls a node drained.

**Test.** `a_holder_counts_its_copy_although_it_has_lost_etcd_before_or_during_the_publish`.

**Cost.** While etcd is away, the files of an unfinished publish count too, and each try to read its record may put off other mending by 6 s.

**Limits.** If etcd falls silent, it takes up to about 15 s for a call to fail.
