# The doctor passed a node that could not start

**How it showed.** `tensorkeel doctor` exited with 0 although the HTTP token was missing or too short, or `data_dir` had weights in a later format. The node then ended at once.

**Found by.** The independent tester who checked the promises.

**Cause.** It looked at neither.

**Fix.** Unless the node runs, it makes the node's own two checks, and reports a failure under `files`.

**Test.** `the_doctor_fails_a_node_that_could_not_use_its_token_or_its_saved_weights`.

**Cost.** None.
