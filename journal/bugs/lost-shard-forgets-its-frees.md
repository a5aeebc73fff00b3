# A shard that lost all its members forgot its frees

**How it showed.** A turn that had fallen back put blocks for a session, which was freed. That shard's three hosts died. The next session of the name adopted the blocks.

**Found by.** An independent tester (a model), from an admission in the journal.

**Cause.** A new generation took its empty list of recent frees for complete.

**Fix.** A generation that recovers nothing, or only a backup that had no state yet, counts every name as possibly freed before it began.

**Test.** `a_shard_that_loses_every_member_lets_no_session_adopt_what_was_put_for_a_freed_one`.

**Cost.** After such a loss, all that was put for that shard's sessions goes with them.

**Wrong guesses.** A backup that had applied no entry first counted as having no state. But it may only be a moment behind in a new shard, and a story then lost blocks that it was owed.
