# A dead target's freeze never ended for short timeouts

**How it showed.** A move's target was killed in its last step. Every append with a timeout of 0.2 s then failed with "is being moved".

**Found by.** The independent audit of the directory and sessions.

**Cause.** An append aborts a move that has held it off for 250 ms, and each call counted from its own start.

**Fix.** The home remembers when it first met each move's freeze, and later calls count from then.

**Test.** `test_a_dead_targets_freeze_ends_for_appends_that_each_wait_only_briefly` in `python/tests/test_late_calls.py`.

**Cost.** None.
