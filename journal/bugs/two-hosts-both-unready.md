# Two hosts are both unready without etcd (open)

**How it shows.** One of two hosts restarted, and etcd was paused before it had become a backup. `/readyz` answered 503 on both for the 15 s that were watched, while a session could be read. A router that follows it sends no turn.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Both [wait for the newcomer to become a backup](ready-before-it-is-a-backup.md), which takes etcd.

**Test.** `known_issues/two-hosts-both-unready.py`, which is expected to fail. If etcd is paused after the handover, both stay ready. No fix was tried.
