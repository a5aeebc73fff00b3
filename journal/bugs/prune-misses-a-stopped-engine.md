# A prune misses an engine that is stopped while its node restarts

**How it shows.** An engine opens a version and is stopped by a signal. Its node is restarted in order, and a prune then deletes that version.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A node saved nothing of what was open at its stop. It took the engines that had reconnected within a second of its start for all.

**Fix.** An engine holds a shared kernel lock on one byte of a file beside the node's socket for each version that it has open or has claimed (`memory::version_locks`). A prune names the versions, and each node tests their bytes.
That replaces the second of waiting, the two requests by which engines told each life of their node, the tasks that polled for a new life, and the claims' own connection.

**Test.** `test_a_prune_spares_what_an_engine_uses_that_is_stopped_while_its_node_restarts`.

**Cost.** One descriptor for each connection, two system calls for each load, and one more read of etcd for each prune. A claim no longer costs a round trip.

| other idea | why not |
|---|---|
| The node saves what is open | It cannot tell when an engine that never reconnects has died, and a load would wait for a disk |
| The file is in `data_dir` | A node may come back with an empty disk beside engines that still run |
| Engines open the file by its path | A process that has [dropped its privileges](weights-hang-after-dropping-privileges.md) cannot |

**Left.** If the socket's folder is emptied between two lives of the node, the locks are on a file that nobody tests. The systemd unit and the chart keep that folder.
A rollout's `--keep-last` no longer counts a version that is open only from an earlier life. It withdraws only declarations, so such an engine loses nothing.
