# An alias, a switch or a quota could be changed twice by one call

**How it showed.** A call's write landed, and its answer was slow or lost. Another caller changed the same thing back. The request's repeat was then answered with that later record,
so the call took its write for lost and made it again. Readers saw the first value, the second and the first.

**Found by.** The independent audit of saved weights, by reading.

**Cause.** Success was judged by the record as it stood, which says nothing about a write that another has followed.

**Fix.** Such a write also leaves a receipt, in a ring of 64 keys for each model and one for the rules, and the same transaction reads it. If 64 changes have followed, the call is `Unconfirmed`.

**Test.** `the_repeat_of_a_move_of_an_alias_tells_whether_the_first_has_landed` and `a_change_of_the_rules_is_not_made_again_when_its_answer_is_lost`.

**Cost.** Format: up to 64 small keys for each model that has aliases, and 64 for the rules. Backups leave them out, and a restore clears them.
