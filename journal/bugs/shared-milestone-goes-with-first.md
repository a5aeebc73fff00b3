# The free of one session took another's milestone

**How it showed.** Two sessions of a hybrid stored one state, and the first was freed. After a crash the second had no state to step back to.

**Found by.** Its author, by reading, as [a cost of an earlier fix](truncate-leaves-states.md).

**Cause.** A chain is attached to one session, and the milestone's stayed with the first.

**Fix.** A session whose milestone loses to another session's lists the winner's chunks in a chain of its own (`prefixes::milestones`). The key keeps one version, its bytes are stored once, and each free removes one chain.

**Test.** `a_milestone_that_two_sessions_have_made_stays_until_both_are_freed`.

**Cost.** One more record for each further session, and a fetch if its own bytes differ. A hit confirms each of those chains that its host has.
