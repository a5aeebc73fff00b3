# A group's first plan took a full host

**How it showed.** `a_repair_evicts_nothing_at_a_quota_while_another_host_is_within_it` had failed once, and then passed six times. In a loop it failed 6 times of 18:
the lost fragment was made again on a host at its quota, which evicted a session, while another host had nothing.

**Wrong guesses.** A stale report of the host's fill, and the stand-ins that are chosen while etcd is down. A log of each plan showed that the host was known to be full.

**Cause.** The planner passes over a full host unless the group names it, since it may then have the fragments already. In the failed runs the holder had died before the group had any record.
The provisional group names every host nearby, for what older releases may have written. Those without fragments were dropped from it only after the plan.

**Fix.** They are dropped before it too. The test passed 40 times of 40.
