# One of two hosts was ready before it was the other's backup

**How it showed.** On two hosts, one was killed and restarted, and all nodes said that they were ready. Killing the other at once then lost its shards in about 10 of 12 runs.
A rolling restart that goes on at `/readyz` had the same gap, if the next host crashed or was killed before its handover.

**Found by.** A developer, in a test of something else.

**Cause.** The survivor had gone on alone, so no group named the former life of the restarted node. That owned no shard and heard the owner, and so was ready.
The owner was ready too, until the newcomer had answered its first beat.

**Fix.** `Situation::is_awaited_as_backup`: a node that is not draining is not ready while a shard has no backup and its owner is on another host.
An owner that is silent does not count, or two hosts that are cut from each other would both be unready.

**Tests.** `one_of_two_hosts_may_die_as_soon_as_the_other_is_ready_after_a_restart`, in the simulator and on real processes. `one_of_two_hosts_is_ready_alone_while_the_other_is_down` is the control.

**Cost.** The second host is ready one handover later. That needs etcd: if it fails just then, [only the owner is ready](two-hosts-both-unready.md) until it is back. Both still serve.
