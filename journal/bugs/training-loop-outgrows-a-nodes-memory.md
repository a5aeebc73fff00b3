# A training loop outgrows a node's memory

**How it showed.** With 2,000 shards and deltas, a node took over 300 MB outside its arena by step 12.

**Found by** an independent tester (a model).

**Cause.** Not confirmed. `placement_groups_of`, `Saves::verdicts` and `Evidence::new` each copy every chain of every version.

**Fix.** It is open, and none has been tried.

**Test.** `known_issues/training-loop-outgrows-a-nodes-memory.py`.
