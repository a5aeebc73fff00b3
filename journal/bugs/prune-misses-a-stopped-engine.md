# A prune misses an engine that is stopped while its node restarts (open)

**How it shows.** An engine opens a version and is stopped by a signal. Its node is restarted in order, and a prune then deletes that version.

**Found by.** An independent tester (a model), on real processes.

**Cause.** A node saves nothing of what was open at its stop. `CarriedOver` takes the engines that have reconnected within a second of its start for all.

**Test.** `known_issues/prune-misses-a-stopped-engine.py`, which is expected to fail. If the engine runs, its version is spared. No fix was tried.
