# A holder counted no saved shard for seconds after a publish

**How it showed.** While etcd was silent for them, both holders of an acknowledged version reported `saved_shards` 0 for 6 s.

**Found by.** An independent tester (a model).

**Cause.** Files outside the tally counted only once a call to etcd had failed.

**Fix.** Files count while their record is unread. The question that precedes a commit also tells each holder to count them.

**Test.** `a_holder_counts_a_version_as_soon_as_it_is_acknowledged`.

**Cost.** The files of a publish that fails at its commit count for a minute.
