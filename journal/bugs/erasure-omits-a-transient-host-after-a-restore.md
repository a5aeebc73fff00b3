# After a restore, an erasure did not name a transient host

**How it showed.** A transient host had joined since the backup, and was out of reach during the restore. An erasure named nobody, and that host went on serving the tenant.

**Found by** an independent tester (a model).

**Cause.** Nodes note the members on their disks, and report them after a restore. They left out the transient ones, which have no weights.

**Fix.** They note those too, and report them as expired. So an erasure names them, and nothing waits for them.

**Test.** The story `saved::restores::an_erasure_names_a_transient_host_that_joined_after_the_backup`.

**Cost.** Each node also rewrites its list when a transient host comes or goes.

**Read, and not shown.** A host that has both joined and expired since the backup is in no list.

**Wrong guesses.** None.
