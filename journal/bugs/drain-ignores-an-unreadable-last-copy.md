# A drain ignored a last copy that could not be listed

**How it showed.** A holder that could not list its weights at its start was called safe to stop, and exited with 0.

**Found by** an independent tester (a model).

**Cause.** Drains and stops took the empty index for an empty disk, and nothing listed the folder again.

**Fix.** Folders are tried again every second. Until they are listed, a drain does not end and a stop fails.

**Test.** `a_holder_that_cannot_list_its_weights_is_not_safe_to_stop_until_it_can`.

**Cost.** A node whose folder stays unreadable never finishes a drain. It must be stopped and forgotten.
