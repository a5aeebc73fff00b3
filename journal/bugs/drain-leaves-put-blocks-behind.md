# A drain handed chains over without their blocks

**How it showed.** The draining node stalled for 1.2 s. The command said that it was safe to stop, and all 320 blocks were missed afterwards.

**Found by.** The independent audit of chains and keys.

**Cause.** The target counted a chain's chunks as arrived whether or not they had, because a chain may list chunks that nobody has.

**Fix.** A `Handoff` names the chunks that its sender lacks. The target must have had every other one, or the move fails and is tried again. The sender keeps its copy if one of those holes has been filled meanwhile. A rotten chunk would hold that up for ever, so a receiver of wrong bytes now has their source verify the chunk.

**Test.** `a_drain_that_stalls_hands_no_chain_over_without_its_blocks` and `a_drain_does_not_wait_for_a_chunk_that_has_rotted` in `cluster/holders.rs`, and `a_handoff_owes_every_chunk_that_its_sender_has_and_no_other` in `protocol`.

**Cost.** The protocol: 16 bytes in a handoff for each absent chunk, and a new message between fetchers. A migration of a chain fails if its sender evicts part of it meanwhile.
