# A training loop outgrows a node's memory

**How it showed.** With 2,000 shards and deltas, a node took over 300 MB outside its arena by step 12.

**Found by** an independent tester (a model).

**Cause.** Not confirmed. `placement_groups_of`, `Saves::verdicts` and `Evidence::new` each copy every chain of every version.

At step 9 of one run, the trainer's node had 303 MB resident and 44 MB of live heap. Another holder had 84 and 31, and the third node 7 and none.
So most of it is what the allocator keeps after the bursts of publishes and prunes. The live part grows with every step too.

**Fix.** It is open, and none has been tried.

**Test.** `known_issues/training-loop-outgrows-a-nodes-memory.py`.
