# A repeated put is no use for a retention

**How it showed.** A tenant's retention deletes blocks that were just put again.

**Found by.** An independent tester (a model).

**Cause.** A put that is answered from memory records no use.

**Fix.** None. Counting it as a use of its chain was undone: an independent tester showed that putting a system prompt then kept a finished conversation's private blocks, which is worse. Uses must be counted by block.

**Test.** `known_issues/put-is-no-use-for-retention.py` is expected to fail.
