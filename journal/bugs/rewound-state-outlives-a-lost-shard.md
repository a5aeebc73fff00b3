# A rewound state outlives a lost shard (open)

**How it shows.** The owner and a backup of a shard are killed and restarted. A turn adopts the recovered list and rewinds it. The old state is still found by its key, marked `stale`, until a later sweep.

**Found by.** An independent tester (a model), on real processes.

**Cause.** The loss unbinds the state's chain. `AttachedTo::consequence` takes `Superseded` about an unbound chain for a reason to bind it, and `confirm_alone` then serves the hit.

**Test.** `known_issues/rewound-state-outlives-a-lost-shard.py`, which is expected to fail. If no host is killed, no state is served. No fix was tried.
