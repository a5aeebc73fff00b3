# A publish raised its callback's error, and its version was visible

**How it showed.** The progress callback raised at the stage `committing`. The caller got that error, and the version was saved all the same.

**Found by.** The independent audit of saved weights.

**Cause.** The error stops a publish by having its future dropped. The word to commit was sent in the same poll as the callback ran.

**Fix.** The publisher yields between the two.

**Test.** `test_a_publish_whose_callback_raises_at_the_last_moment_stays_invisible`.

**Cost.** None.
