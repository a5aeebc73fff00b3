# After one timeout, lookups kept giving a deleted version

**How it showed.** etcd answered in 0.3 s, and one lookup timed out. All later ones were answered from memory, and `tensorkeel rollout` deployed a deleted version without a word.

**Found by.** The independent audit of saved weights.

**Cause.** After a failure a lookup waited only 250 ms, and so failed again. A rollout and a checkout dropped the mark `stale`.

**Fix.** Every lookup gives each of etcd's answers the promised 2 s. A probe in the background would have left a window after each outage. The node, `rollout` and the loaders warn of an answer from memory.

**Test.** `a_lookup_waits_for_a_slow_etcd_also_after_one_that_failed`, `a_rollout_without_etcd_goes_ahead_and_says_that_its_version_may_be_stale` and `test_a_checkout_without_etcd_is_served_with_a_warning`.

**Cost.** While etcd is silent, each opening of weights takes 2 s instead of 0.25 s. Protocol: `Rollout` has a new field.
