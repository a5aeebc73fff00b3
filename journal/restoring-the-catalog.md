# Restoring the catalog

**The problem.** An etcd that is restored from a snapshot issues its tokens a second time, which `crates/catalog/tests/etcd/regressions.rs` shows.
Nodes refuse such a store, and the only way on was to delete a file on each of them by hand. That also let stamps start again, while an engine
reconnects by itself and keeps its handles. So an old handle could have matched a new session of the same name (reasoned, not provoked).

**Options.** Only the last was built.

- *Restore etcd's own snapshot, and raise each shard's generation.* The snapshot does not know how far the lost store had got, and its member records
  name processes that may still run.
- *Start an unrelated cluster and import the weights.* Each node's disk must then be told to accept it, and stamps still start again.
- *Restore only weights and rules, under a later id of the same cluster.* The lower half of `ClusterId` is the generation in which shards are
  founded. A restore sets it to the clock's seconds, or to one more than any that it knows of. The checks that keep clusters apart then shut out old
  processes, in etcd and between nodes, with no new message. A disk accepts a later generation of its own cluster and nothing else.

It trusts the operator's clock not to be behind that of an earlier restore whose store was lost too. That was given up later: see [living without a clock](living-without-a-clock.md).

**Open uploads are left out.** One that was open at the backup may have been confirmed a moment later. Restored as open, it would be abandoned after a
day, and confirmed weights deleted. With no record, its files are kept.

**It is several transactions,** because etcd takes 128 operations in one. The first puts a marker in place of the founding record, each further one
compares that marker, and the last replaces it. So a late repeat writes nothing, a node that starts meanwhile waits, and it can be run again.

**Not solved.** A node of the old generation that is left running goes on serving its own engines. The command refuses while any known member's port
is open, which a partition defeats. And the catalog forgets what the names of later versions meant.
