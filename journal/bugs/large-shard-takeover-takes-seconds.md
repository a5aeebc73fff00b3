# The takeover of a large shard took seconds

**How it showed.** With a million chunks in each of a host's shards, at 1 Gbit/s, they answered seconds after its death. Half a second is promised.

**Found by.** Not recorded.

**Cause.** Three copies of the state travelled between the seal and the swap, although both backups had nearly all of it.

**Fix.** For a state of over about 1 MB, each replica keeps its last entries (`directory::tail`). A seal and a stage carry only those that the receiver lacks.
A new backup begins *bare*, with nothing, and catches up while the shard serves. It answers no question meanwhile, and its node is not ready.
If none of the successor's backups has the state, a former member keeps its seat until the first has caught up, [unless it is in the successor's rack](former-backup-shares-the-owners-rack.md).

**Why it is safe.** The owner and one backup, which the two configurations determine, are always staged with the cut. A bare backup accepts no entry, so it is a backup that has fallen behind.
A cut takes the owner or the longer of both backups, as before. The loss of an owner and either backup was always the loss of the shard.

**Test.** `large_shards.rs` in the simulator, from `a_crash_of_any_member_stops_the_shard_for_no_copy_and_the_new_backup_gets_one_afterwards` on. It replaces the test that demanded three copies.
`tensorkeel-sim campaign --large` runs the campaign's faults on large shards.

**Cost.** Protocol: four new messages, and a field in `Seal`. Up to 512 entries or 1 MB for each large replica. Long entries go to both backups at once.
Keeping a former member takes a second handover. Until a backup has caught up, a second failure stops the shard for one copy.

**Still open.** A split, and a planned handover to a host outside the group, stop the shard while its state travels. The receiver would have to follow the log before it seals. That was not tried.
With two racks, a takeover waits for one copy.
