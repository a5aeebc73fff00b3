# An upgrade of the chart without etcd stopped every node

**How it showed.** In a stand-in for the DaemonSet's controller, each stop made the neighbours unready, and they were replaced in turn. No new pod could join.

**Found by.** An independent tester (a model).

**Cause.** `maxUnavailable` does not cover unready pods, and the readiness probe was `/readyz`, which depends on other nodes and on etcd.

**Fix.** `/readyz` is the startup probe, so an upgrade still waits for each new pod. Readiness is `/healthz`.

**Test.** `test_an_upgrade_waits_for_a_new_pod_and_finds_no_old_one_unready_for_its_neighbours` checks the installed probes. No kubelet has run them.

**Cost.** A node that hangs before it is first ready is not restarted. One that becomes unready later does not hold an upgrade up.
