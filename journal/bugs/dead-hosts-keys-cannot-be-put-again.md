# Without etcd, a dead host's keys could not be put again

**How it showed.** etcd was paused and a host was killed. Each put of that host's keys with other bytes blocked and failed, so those prompts stayed uncached.

**Found by.** An independent tester (a model).

**Cause.** Such a put replaces the chain's blocks, and [a removal waits for both backups](recovery-undoes-a-drop.md). The dead host was one of them.

**Fix.** The wait keeps a lone backup from recovering what was removed. A backup now recovers no chain of which it is the home, or a former home that has not been released. So a put that replaces blocks of such a chain does not wait for it.
The backup must know that it is one. The owner remembers the last entry by which that came about, and waits as before if the backup lacks it.

**Test.** `a_silent_backups_keys_are_put_again_without_etcd_and_it_does_not_recover_their_earlier_version`.

**Cost.** A shard that loses its owner and a backup also loses the chains that were at home on the other backup.

**Wrong guesses.** To count no put as a removal is simpler. But a host that was only cut off would then recover the earlier version, and serve it from its own memory.

**Since then** [a put removes nothing](../plain-puts.md), so none waits for a backup, and this rule has gone.
