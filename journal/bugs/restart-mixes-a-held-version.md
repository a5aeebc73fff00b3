# A restart mixed the ranks' versions

**How it showed.** Rank 0 held a block. The node restarted, and the block was replaced. Seconds later rank 1 began the same turn, and got the new version.

**Found by.** An independent tester (a model).

**Cause.** What the ranks were given is only in the node's memory.

**Fix.** A rank knows of the restart from its lost connection. Its turns, reads and searches miss if they begin within 15 s of that loss, which is as far as ranks may lag. Searches that name their versions, and engines with one rank, hit as before.

**Test.** `a_restart_of_their_node_between_the_ranks_calls_mixes_no_versions`, which failed before.

**Cost.** An engine with several ranks has no hits for 15 s from the end of its node, and computes those prompts again. That holds for a planned restart too, and the outside checker counts those misses as violations in its profile `ranks`.

**What is left.** `known_issues/restart-forgets-a-long-held-view.py`: a view that is held for longer, or a rank that had no connection to lose. Only the holder knows of that view. It would have to reconnect by itself and tell the node's next life, and since it may be paused, the others would have to miss until every rank has reported. That takes a new message, and was not built.

**Wrong guesses.** That the node could hold back for its first 15 s. It would then make every new engine miss too, and still not cover a view that is held for longer.
