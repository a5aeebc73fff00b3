# A lost version gave `Miss` although nodes had it in memory

**How it showed.** Five nodes had rebuilt it from a delta, or loaded it during its publish.

**Found by.** An independent tester (a model).

**Cause.** The tracker knew only nodes that had fetched whole shards.

**Fix.** The [question of a stalled load](rescued-copy-is-not-listed.md) covers memory too.

**Test.** `a_lost_version_is_loaded_from_a_node_that_has_rebuilt_it_in_memory`.

**Cost.** None.
