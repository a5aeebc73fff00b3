# A tensor that could not be loaded seemed not to exist

**How it showed.** After a version was deleted while it arrived, `name in model.tensors` was false.

**Found by.** An independent tester (a model).

**Cause.** Every `Miss` became a `KeyError`.

**Fix.** It does so only if all shards can be listed, and none has the name.

**Test.** `test_a_tensor_whose_shard_will_not_come_is_missed_and_not_absent`.

**Cost.** None.
