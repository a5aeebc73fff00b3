# A hung disk prolongs SIGTERM (open)

**How it shows.** Writes and syncs in one host's data directory hang. It exits 32 s after SIGTERM, where `docs/policies.md` promises 25 s and Kubernetes allows 30 s.

**Found by.** An independent tester (a model), on real processes.

**Cause.** `Disks::caught_up`, `Checkpoints::save` and `Disks::close_after` each have a limit of their own, and those add up.

**Test.** `known_issues/hung-disk-prolongs-sigterm.py`, which is expected to fail. If nothing hangs, the node exits in time. No fix was tried.
