# An acknowledged rollout was dropped

**How it showed.** A node's answers from etcd were slow. A version that it kept was deleted, published again and rolled out again. Seconds later the node no longer had it.

**Found by.** An independent tester of the operator's tools.

**Cause.** The node withdrew the declaration on an answer that was older than the second rollout.

**Fix.** A declaration voids the question that is under way, and the node asks again.

**Test.** `late_news_of_a_deletion_does_not_end_a_rollout_of_the_version_that_was_published_again`.

**Cost.** While a rollout keeps asking for a deleted version, its withdrawal may be put off.
