# A dead host lifts a tenant's disk quota

**How it showed.** With one of four hosts dead, a tenant held three times its quota on the drives.

**Found by.** An independent tester (a model).

**Cause.** Every fragment outside its group's layout was taken for a duplicate, and left out. What is written while a holder is down is cut narrower, and is the only copy.

**Fix.** Such fragments count for as long as their group lacks a holder.

**Test.** `what_is_cut_narrower_for_want_of_a_holder_counts_against_a_disk_quota` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** None.

**Wrong guesses.** That the test could write thrice the quota within a tenth of a second. The drives then kept only 60% of the quota. Probably all of it had one age, and each node, whose own report is the latest, took its part for the idlest. Passing over the answer after an eviction did not help.
