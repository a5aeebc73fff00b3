# A drain returned before its node had written its chunks

**How it showed.** A node was killed once it was drained, and the chunks in its write queue never reached a drive. The command also gave up if the node stalled for 2 s.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** `Remains` did not count the write queue or open forks. The command took any call without an answer for a failure.

**Fix.** `Remains` has `unwritten_chunks`. The command asks again until `--stall-timeout`.

**Test.** `a_drain_waits_for_what_has_yet_to_be_written` and `a_drain_outlasts_a_stall_of_its_node_that_is_shorter_than_its_timeout`.

**Cost.** A drain may take a few seconds longer, and that of a dead node fails only after `--stall-timeout`. `Remains` has a new field.
