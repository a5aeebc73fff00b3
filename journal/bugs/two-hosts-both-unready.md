# Two hosts are both unready without etcd

**How it showed.** One of two hosts restarted, and etcd was paused before it had become a backup. `/readyz` answered 503 on both for the 15 s that were watched, while a session could be read. A router that follows it sends no turn.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Both [wait for the newcomer to become a backup](ready-before-it-is-a-backup.md), which takes etcd.

**Fix.** An owner without backups is ready once its intent has failed, if it has sealed nothing and needs no other shard (`Succession::is_left_alone`). It is as safe as it was before the other came. The newcomer stays unready, so a rolling restart still waits.

**Test.** `a_host_that_has_gone_on_alone_stays_ready_while_etcd_keeps_the_other_from_being_its_backup`, which failed before.

**Cost.** None. Both are unready for the few seconds in which the first request to etcd times out.

**Wrong guesses.** None.
