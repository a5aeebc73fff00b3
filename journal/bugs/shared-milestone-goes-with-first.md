# The free of one session took another's milestone

**How it showed.** Two sessions of a hybrid stored one state, and the first was freed. After a crash the second had no state to step back to.

**Found by.** Its author, by reading, as [a cost of an earlier fix](truncate-leaves-states.md).

**Cause.** A chain is attached to one session, and the milestone's stayed with the first.

**Failed attempt.** A session whose milestone lost to another's listed the winner's chunks in a chain of its own, to which only hints led. The script passed.
An independent tester (a model) then showed that the key's link went with the first session. A put won the key again, and both versions were served for good. That is worse than a miss, so it was taken back.

**Fixed** by [plain puts](../plain-puts.md): each session lists the state in a chain of its own, and equal bytes are one chunk.

**Test.** The story `a_milestone_that_two_sessions_share_stays_until_both_are_freed`.
