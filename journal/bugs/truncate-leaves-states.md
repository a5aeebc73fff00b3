# A truncate left a hybrid's earlier states

**How it showed.** After a truncate, the milestones behind the cut were still found by their keys, and stayed on the drives until the session was freed. A state sums up the very tokens that were dropped.

**Cause.** A milestone's chain was attached to its session as a whole.

| option | why not |
|---|---|
| The truncate frees them, as a free does | A lost message, or a milestone that is still being put, would leave one for good |
| The record lists its cuts | That list grows with every rewind |
| **The chain names the blocks that it follows** | |

**Fix.** The attachment has an *anchor*: a number of blocks, and 31 bits of the chunk with which they end. Those bits outlast the copying of a cut chunk.
The session's shard already confirms each hit, and answers the sweep. It now says no if the anchor is gone, so there is no new message or timer.
A hit on a milestone takes two reads instead of one, because one answer no longer vouches for all chains of a session.

**Also.** An append with more `state` than blocks was accepted, and marked all of them. It is now invalid.

**Tests.** The stories `a_truncate_takes_the_states_behind_it_and_no_others` and `more_state_than_blocks_is_refused`.

**Two sessions with one milestone.** It belonged to neither, as with any put for two sessions, and so outlived both frees. It now stays with the first (`a_milestone_that_two_sessions_have_made_goes_with_the_first`).
The second loses it with that one's free, as a fork does, and after a crash steps back further. A list of sessions in each chain would avoid that, but every hit would ask all of their shards. It now gets [a chain of its own](shared-milestone-goes-with-first.md).
