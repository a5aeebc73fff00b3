# A lost shard brought back what had been dropped

**How it showed.** With etcd paused and one backup cut off, a namespace was dropped and its keys were put again. The other two members then died. The old bytes were served again, and after one more put without `stale`.

**Found by.** An independent tester (a model).

**Cause.** A removal was acknowledged by the owner and either backup, and recovery trusts either backup alone. Without etcd that one could be behind by any time.

**Fix.** Entries commit as before. But the owner withholds every reply and notice about a name until both backups have that name's last removal, or a new group is issued (`directory::withheld`).
That covers repeats, cancellations, reads that would show the name absent, and a put that claims a freed chain's key. A drop and an erasure end with a `Flush` of every shard, since their repeat may list nothing.
The rule that a shard recovered nothing of a tenant that had ever been erased is gone, and so is the excuse in the judges of `check` and `sim`.

**Test.** `stories/recovered.rs`: `nothing_that_was_freed_cut_or_replaced_…`, `a_free_that_the_lone_backup_has_missed_is_unconfirmed_…` and `an_erasure_that_a_backup_has_missed_…`.
`acknowledging_a_free_that_one_backup_lacks` turns the rule off, and the simulator's random runs must notice.

**Cost.**
- While a backup and etcd are both down, a removal is `Unconfirmed`, later calls about that session wait, and its turns fall back. That includes a hybrid's turns, which replace its state. The node then refuses further removals in that shard, also a put that would replace lost blocks. That was [mended in part](dead-hosts-keys-cannot-be-put-again.md).
- With etcd, a removal waits for the slower backup, for the replacement of a silent one (about half a second), and for a new backup of a large shard to copy it.
- A drop takes one more commit in each shard.
- Eight tests freed a session while etcd was paused and one of its backups happened to be the silent host. They now silence a host outside that group, with the same assertions. Four tests that expected such a removal to succeed now expect `Unconfirmed`.

**Wrong guesses.** The first version left other sessions of the shard stalled too: a node takes a shard for down once any request has waited a second. The owner now says which requests it withholds.
An independent tester (a model) then broke it in four ways, all without etcd and a backup. A limit of 256 open removals let replacing appends pin all memory, and once reached it refused plain turns too.
Answers about other sessions kept a withheld one's turns from falling back. And the collector's removal of an emptied chain was withheld, so evicted prompts could not be put again.
`beside_a_silent_backup_further_removals_are_refused_…` shows the first three, and `only_an_expiry_that_may_end_blocks_is_a_removal` the last.
Letting a backup that is behind rule itself out would have kept frees going, but it cannot know what it has missed without trusting a clock.
