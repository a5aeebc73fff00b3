# A rolling restart planned its next step by an old map

**How it showed.** On starved processors, `a_restart_goes_a_rack_at_a_time_and_stops_at_one_that_does_not_come_back` waited in vain for the second rack, once in 48 runs.
The command had asked for one of its two hosts, although no shard had its owner and a backup there. A loop of such restarts did that in 2 of 109.

**Found by.** CI.

**Cause.** It read the map, and then asked every member whether it was whole. Owners that took their backups in the first rack again meanwhile said yes, and the map still had their former groups.

**Fix.** It reads the shards again after the last answer.

**Test.** The same. It is a race: the test then passed 48 runs of 48, and the loop 211 of 211.

**Cost.** One more call to the local node for each step.
