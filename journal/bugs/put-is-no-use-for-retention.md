# A repeated put is no use for a retention

**How it showed.** A tenant's retention deleted blocks that had just been put again.

**Found by.** An independent tester (a model).

**Cause.** A put that was answered from memory recorded no use.

**Fix.** In part. It is a use of a chain that is at home there and ends with its blocks. A put of only a chain's first blocks, or on another host, is still none: `known_issues/put-is-no-use-for-retention.py` shows the former. Uses must be [counted by block](shared-prompt-defeats-retention.md) for that.

**Test.** `a_put_of_keys_that_are_here_is_a_use_for_their_tenants_retention` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** None.

**Wrong guesses.** That any such put may count. That was undone: an independent tester showed that putting a system prompt then kept a finished conversation's private blocks, which is worse.
