# Two attempts that raced both failed

**How it showed.** Two groups of writers gave one version different contents. Most got `Conflict`, and the rest waited out their timeouts.

**Found by.** An independent tester (a model).

**Cause.** Every writer began the upload, which abandons an open one of other contents. So each attempt ended a writer of the other.

**Fix.** Only writer 0 begins it. The others wait until the record has their contents, or can never have them.

**Test.** `of_two_attempts_that_race_one_succeeds_and_the_other_is_refused`.

**Cost.** The other writers start a little later.
