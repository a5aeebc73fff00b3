# A put for a reused name goes with the earlier session (open)

**How it shows.** A host had opened a session, which another freed and opened again. While its shard was paused, the first host made three puts for it. All were acknowledged, and none was found afterwards.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A put that cannot ask is [bound to the session](../attachments.md) that its host last knew. Release 0.1.0 promised that it is the new session's.

**Test.** `known_issues/put-for-reused-name-is-freed.py`, which is expected to fail. If the name is not freed, all three are found. No fix was tried.
