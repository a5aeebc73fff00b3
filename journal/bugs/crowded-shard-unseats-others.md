# The takeover of a crowded shard cost healthy hosts their shards

**How it showed.** A shard with a million sessions took 15 s to take over, in an unoptimised build. The other shards changed hands about six times each meanwhile.

**Found by.** Not recorded.

**Cause.** Several steps passed over all its sessions at once, on the control thread, which outlasted the node's leases: the search for strangers at each staging, the first change after a clone of the state,
the freeing of a state, and the sweeps for orphans, links and keys on disk. The [three copies](large-shard-takeover-takes-seconds.md) added their load.

**Fix.** A state keeps sessions and links in leaves that its clones share (`state::shared_map`), so a change copies one leaf. A large state is freed a few leaves a tick.
Strangers come from the receipts, which now also name the nodes that only took a copy. The sweeps walk a clone, and let other tasks run after each 1,024 items.

**Test.** `it_holds_what_a_plain_map_does_and_a_change_copies_one_leaf` and `a_long_walk_lets_other_tasks_run` test the parts. The whole takes minutes to set up, and has no test.
By hand, the same cluster had no needless takeover.

**Cost.** Format: one more list in a shard's state, and so in the saved directory. A split still passes over the sessions at once.
