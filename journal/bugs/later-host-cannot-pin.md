# A host that started after a session's home had left could not pin it

**How it showed.** A session's home expired, and a transient host joined. There, each `pin`, `unpin` and `expire` gave `Unconfirmed`. A restarted ordinary node failed so until it got a shard.

**Found by** an independent tester (a model).

**Cause.** A node asks the home unless it has proof of its death. It had that only of removals that it had watched, or from the state of its own shards.

**Fix.** If the home is no member that it knows, it asks etcd. A node joins before any session names it, so one without a record there has been removed.

**Test.** The story `retention::a_retention_changes_on_a_transient_host_that_has_started_since_the_home_left`.

**Cost.** One read of etcd for each such change. Without etcd it is `Unconfirmed`, as before.

**Wrong guesses.** None.
