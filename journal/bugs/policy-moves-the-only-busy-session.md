# The `sessions` policy moves a node's only busy session

**How it showed.** With one conversation after another on a host, the current one was moved, and its engine got `Moved`.

**Found by.** Its author.

**Cause.** A node's load included the fading turns of conversations that had ended, and a new session's first turns twice.

**Fix.** While one session has over three quarters of a node's latest turns, that session's pace bounds the node's load.

**Test.** `a_session_that_has_its_host_to_itself_stays_although_others_were_busy_there_before` in `crates/protocol/src/policy/tests.rs`.

**Cost.** None.
