# A rolling restart counted on drained and transient hosts

**How it showed.** `tensorkeel restart` lost every session and exited with 0, where all other members were drained or transient.

**Found by.** An independent tester (a model).

**Cause.** It only checked that some member stays.

**Fix.** One must stay that may keep shards.

**Test.** `a_restart_takes_no_drained_host_for_one_that_keeps_sessions`.

**Cost.** It refuses to restart the only lasting host.
