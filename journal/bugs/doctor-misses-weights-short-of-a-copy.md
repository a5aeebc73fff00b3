# `doctor` missed weights that were short of a copy

**How it showed.** It said "0 short of a copy" unless it ran beside a holder.

**Found by** an independent tester (a model).

**Cause.** It asked only its own node.

**Fix.** The overview has each member's `unsettled_shards`. `doctor` warns of those, and of members that do not answer.

**Test.** `the_doctor_finds_weights_that_are_short_of_a_copy_on_other_hosts`.

**Cost.** One question to each member.
