# A test of RDMA assumed that a rollout keeps its first plan

**How it showed.** `test_a_rollout_reaches_hosts_with_and_without_a_device` failed in CI: 15.7 MB came by verbs, where it wanted 24. Two receivers had logged a fallback to TCP, both for the host without a device.

**Cause.** The test allowed that host to relay one copy. But the tracker sends a slow or silent replica to the back of the chain, and emulated hosts are both, so one host may feed several in turn.
No promise was broken.

**Fix.** The test subtracts what that host has really sent, and wants every other byte by verbs. That is stricter whenever it relays less than one copy.
Since it might relay nearly everything, a second test rolls out among hosts that all have a device, and wants the whole model by verbs on each receiver.
