# A lingering process kept restarted shards down

**How it showed.** After a restart of the cluster, shards were unavailable for as long as one old process had not ended.

**Found by.** An independent tester (a model).

**Cause.** It had saved its part of the directory and staged nothing more, but answered beats. So owners chose it as a backup, and waited.

**Fix.** It answers no beat from then on. It still gives its saved states.

**Test.** `a_process_that_lingers_after_a_stop_of_the_cluster_holds_up_no_shard`.

**Cost.** None known.

**Wrong guesses.** None.
