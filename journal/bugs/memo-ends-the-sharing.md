# A layer's memo ended the sharing, and made a hybrid raise

**How it showed.** A layer of the caller's kept its tables in a dict, and never shared a block. If a hybrid's `forward` kept anything, `generate` raised on an empty cluster.

**Found by.** An independent tester (a model).

**Cause.** Collections [had entered the namespace](strings-and-lists-share-a-namespace.md). And `restore` [had begun to call a hybrid's own `forward`](hybrid-skips-its-own-forward.md), after its look for changes.

**Fix.** Collections that are named as caches are left out. `restore` looks again after that call, and gives an empty cache if the model has changed.

**Test.** `test_a_collection_that_is_called_a_cache_ends_no_sharing` and `test_a_hybrid_that_changes_itself_during_a_restore_still_answers`.

**Cost.** One more quick look for each turn of a hybrid. A model that keeps notes under another name shares nothing, and logs that.

**Wrong guesses.** None.
