# A restore frees the names of pruned versions

**How it showed.** A version that was published and pruned since the backup took other contents, with every node back.

**Found by** an independent tester (a model).

**Cause.** A node remembers only a model's latest record, which archived names have left. So `archive_forgotten` finds them on no node.

**Fix.** It is open, and none has been tried.

**Test.** `known_issues/restore-frees-names-of-pruned-versions.py`.
