# `metadata rejoin` took away a running member's data

**How it showed.** Run on the wrong machine, it set the data of a healthy member aside, just after it had removed another. etcd lost its quorum.

**Found by.** An independent tester (a model).

**Cause.** It looked only at the named member's port.

**Fix.** Before anything else, it refuses a directory whose database is locked.

**Test.** `an_etcd_member_that_rejoins_keeps_its_old_data_aside_and_votes_again` tries that first.

**Cost.** None.

**Wrong guesses.** None.
