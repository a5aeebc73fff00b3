# A put for a reused name goes with the earlier session (open)

**How it shows.** A host had opened a session, which another freed and opened again. While its shard was paused, the first host made three puts for it. All were acknowledged, and none was found afterwards.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A put that cannot ask is [bound to the session](../attachments.md) that its host last knew. Release 0.1.0 promised that it is the new session's.

**Fixed** by [plain puts](../plain-puts.md): such a put asks the shard's backups which session has the name. If none of them answers or knows, it is still taken for the earlier one's.

**Test.** The story `a_put_to_a_silent_shard_is_for_the_session_that_has_the_name_now`.
