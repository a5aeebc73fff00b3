# The ranks of one turn get two versions of a block

- **How it showed:** rank 0 began a turn and found the prompt by its key. Another host stored the prompt in the session. Rank 1 then began the same turn, and got that host's bytes.
- **Found by:** an independent tester (a model).
- **Cause:** `Opens::join` opens anew for the later rank, and `ranks/agreement.rs` binds no view of a handle.
- **Fix:** `ranks::rounds`. A turn's views, by its handle and by keys, are held to what any rank was given in that session's *round*. A round has all handles that the ranks may have got for one turn.
  No resolve is counted, so neither a repeat nor a refused save changes anything. Opens are counted only to end a round, and a view that is held outlasts even that.
- **Test:** `a_rank_that_begins_its_turn_late_gets_no_other_version` and `no_lone_call_and_no_refused_save_frees_a_turn_of_a_held_version` in `crates/simcluster/tests/stories/rank_versions.rs`. Two more there show that turns still hit.
- **Cost:** a rank's view of a handle now takes a pass over its blocks, which was not timed. The node keeps 16 bytes for each, until the ranks append or for 15 to 30 s, and misses beyond 16 million.
  An engine that holds a view, and has not appended since, misses what another writer has stored anew under those keys. The engines' messages have changed.
- **Wrong guesses:** [pairing the ranks' resolves by count](ranks-debts-attempt.md). And that an append settles a whole round: a view from before it then seemed to hold the blocks that had replaced its own.
