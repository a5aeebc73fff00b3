# An upgrade left files readable

**How it showed.** Every user could still read `watermark.note` and `declared.json`.

**Found by.** An independent tester (a model).

**Cause.** Their mode was set only when they were created.

**Fix.** A node sets the modes of its files when it locks its data directory.

**Test.** `test_a_start_hides_the_files_that_an_earlier_release_left_readable`.

**Cost.** None.

**Wrong guesses.** None.
