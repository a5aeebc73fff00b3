# A file that was empty at the listing was saved empty

**How it showed.** A download had just created a file, and filled it while others were hashed. The publish succeeded with 0 of its 1,048,576 bytes, and the version's name was spent.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only a read compares a file with [what was listed](source-replaced-is-cut-short.md), and an empty one was never read.

**Fix.** An empty file gets a read of no bytes. For an object that is a `HEAD`.

**Test.** `a_file_that_was_empty_when_it_was_listed_is_not_taken_for_empty_once_it_is_written`.

**Cost.** Up to two more requests for each empty object.
