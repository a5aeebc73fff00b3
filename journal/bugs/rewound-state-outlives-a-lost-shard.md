# A rewound state outlives a lost shard (open)

**How it shows.** The owner and a backup of a shard are killed and restarted. A turn adopts the recovered list and rewinds it. The old state is still found by its key, marked `stale`, until a later sweep.

**Found by.** An independent tester (a model), on real processes.

**Cause.** The loss unbinds the state's chain. `AttachedTo::consequence` takes `Superseded` about an unbound chain for a reason to bind it, and `confirm_alone` then serves the hit.

**Fixed** by [plain puts](../plain-puts.md): the state lies in its session's slot, and the append that cuts off its anchor removes it.

**Test.** The story `a_rewind_removes_a_milestone_also_after_its_shard_was_lost`.
