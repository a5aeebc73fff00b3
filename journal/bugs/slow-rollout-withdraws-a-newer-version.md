# A slow rollout withdrew a newer version

**How it showed.** A slow `rollout --keep-last 1` withdrew a version that had been rolled out meanwhile, from a node that had restarted since.

**Found by.** Not recorded. It was a known issue, with a script.

**Cause.** Whatever an earlier life had declared counted as older than any age.

**Fix.** A declaration stores when it was first made, by its host's clock. Only later lives go by that.

**Test.** `a_rollout_keeps_its_age_through_a_restart`.

**Cost.** A step of that clock across a restart can still misjudge the age. That changes only what stays in memory.
