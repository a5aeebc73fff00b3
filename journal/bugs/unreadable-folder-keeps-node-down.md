# One folder that could not be listed kept its node from starting

**How it showed.** The node exited at each start with an input/output error.

**Found by.** An independent tester (a model).

**Cause.** `Disk::load` passed on any error.

**Fix.** It logs the folder and goes on. The node then neither shows nor denies files that may be there.

**Test.** `a_folder_that_cannot_be_listed_may_hold_anything_and_keeps_no_other_from_loading`.

**Cost.** None.
