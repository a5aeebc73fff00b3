# Three ways in which a session was evicted untried

**How it showed.** Two were found by reading the change that stopped full hosts from moving sessions for the sake of unread chains. The third is seed 38220263 of `campaign --memory`.

**Found by.** The simulator, for the third way. The other two were found by reading, and by whom is not recorded.

**Causes.**

1. A survey withheld all sessions because only chains seemed at stake. If those left no hole that was large enough, it still counted as having found nothing to move.
2. The chains that had just gone counted as a recent loss, so the session after them got none of a first loss's retries.
3. A survey passed over a session whose own reservation was waiting. That was then granted, and a later reservation evicted on the strength of the same survey.
   f5a7baf has the same rule. The seed passes there, presumably because the later changes of policy give it another history; they were not bisected.

**Fix.** A survey remembers what it withheld and passed over, and is repeated once that reason has gone. Losses that could count on chains alone do not use up the first loss.

**Tests.** `a_survey_that_withheld_sessions_does_not_excuse_their_eviction`, `a_session_is_the_first_loss_although_chains_have_just_gone`, and the seed in `a_session_that_was_passed_over_while_it_grew_migrates_once_it_has_its_memory`.

**Cost.** In those cases a reservation waits for another survey, within the same 4 s.
