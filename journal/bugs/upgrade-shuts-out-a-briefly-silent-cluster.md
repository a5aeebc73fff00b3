# An upgrade shut out a cluster that was silent for a second

**How it showed.** A new node raised etcd's format beside paused old nodes, which then refused etcd for good.

**Found by** an independent tester (a model).

**Cause.** A probe that timed out counted as a stop.

**Fix.** Silence counts only if etcd says that the member has stopped or fallen silent. A new node hangs up on callers while it waits, so that new nodes do not wait for each other.

**Test.** `an_upgrade_waits_for_the_earlier_release_to_stop_and_then_shuts_it_out`.

**Cost.** A host that vanished unnoticed holds up an upgrade until it is back or forgotten.
