# Holders waited for each other to repair a chunk

**How it showed.** A seed of `campaign endurance` missed a block without one host, a hundred seconds after another had been forgotten. The chunk still had no parity.

**Cause.** A pass over a group chooses each chunk's maker by lot. A check of what was just written chooses the holder before the gap.
The reconciler looked at each chunk once in a round, so a check that met a pass's retry took that retry's place.
The node on which the lot had fallen then waited for the one before the gap, and that one waited for the lot. Their tallies were equal, so no further pass came.

**A wrong first story.** It passed on 30 seeds, with hosts that had started together. With their starts apart, so that they check at different moments, 20 of 30 failed.

**Fix.** A round looks at a chunk once for each way of choosing, and keeps both retries. None of those 30 seeds fails.
`chunks_that_are_checked_while_their_group_shrinks_get_their_parity_back` has a range of moments in which all twelve seeds had failed.

**What is left.** While both retries stand, a fragment may be made twice.
