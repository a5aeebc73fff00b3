# One death beside a drained host stopped every session

**How it showed.** Of three hosts one was drained and went on running. Another was killed. 20 s later every open still failed with "no answer from shard".

**Found by.** An independent tester of the operator's tools.

**Cause.** The drained host counts as a third, so the survivor may not go on alone. But it was never offered as a backup.

**Fix.** An owner that would be cut off takes one drained host as its backup, unless that is marked as stopping. It gives it up as soon as a host that stays answers.
It does so only if all the others refuse connections.
Such an owner still takes no shard on request. No shard goes without a backup that did not before.

**Half of the fix was undone.** At first ten leases of silence were enough too. An independent tester of the fix then paused a backup, which the drained host displaced. That was stopped and forgotten, the owner crashed, and 100 of 100 sessions were lost that the paused one had held.
That is worse than the wait. So after a power loss the shards still stand still until the host is back or forgotten. `a_drained_host_is_a_backup_after_a_power_loss_too` is expected to fail.

**Tests.** `a_drained_host_does_not_displace_a_backup_that_is_only_silent`, `a_drained_host_is_a_backup_for_as_long_as_no_other_answers` and `a_brief_silence_gives_a_drained_host_no_seat`, in the simulator.

**Cost.** An owner that is cut off probes up to 16 more nodes. A drained host that has such a seat no longer counts as drained, and takes the shard over if its owner dies too.
A drained host that has been switched off cannot help: `tensorkeel forget` it.
