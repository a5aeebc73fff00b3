# A rollout of some shards withdrew the others

**How it showed.** After two `rollout --shards` of one version, the first part was evicted.

**Found by.** An independent tester (a model).

**Cause.** A declaration replaced the one before it.

**Fix.** It adds to it.

**Test.** `a_rollout_of_some_shards_adds_to_an_earlier_one`.

**Cost.** To keep fewer shards, withdraw the version first.
