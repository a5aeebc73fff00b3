# After a failed load, a prune deleted the version that was being served

**How it showed.** transformers' `load` refused a broken version. The next prune spared that one, and deleted the one that the process went on serving.

**Found by.** An independent tester (a model).

**Cause.** Any open that ended well counted as a load: the checkout's, and the one for the tensors. The last check came after all of them.

**Fix.** Those two opens claim a version only while they last. The load's own open ends after its last check.

**Test.** `test_a_load_that_fails_leaves_the_served_version_spared`.

**Cost.** None.

**Wrong guesses.** None.
