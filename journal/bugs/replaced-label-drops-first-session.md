# A fragment that was written anew forgot the session of its old label

**How it showed.** One of a single host's two drives failed for a while, and second sessions stored the same blocks as the first ones. After a restart the second were freed, and half of the first were gone.

**Found by.** An independent tester of [the fix that caused it](one-of-two-drives-fails.md).

**Cause.** The new label names the writer's session. The first one's reference was only in the old label, and no sibling could tell of it.

**Fix.** All references of a shared fragment that is written anew get notes again.

**Test.** `a_fragment_that_is_written_anew_for_another_session_is_still_noted_for_its_first`.

**Cost.** While a drive's fragments are being replaced, each writing of notes first goes through all of the holder's references, [in steps](noting-again-stalls-the-node.md).
