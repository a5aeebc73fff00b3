# A put during a drop kept the dropped prompt

**How it showed.** A put branched from a prompt while its namespace was being dropped. After both had returned, every host went on finding the prompt.

**Found by.** Not recorded.

**Cause.** The put read the prompt's chain before the drop freed that, and created its own chain after the drop had listed its shard. The two are in different shards, so nothing ordered them.

**Fix.** A chain's record names the chain that it branched from. After its frees, a drop commits a fence in every shard, lists the heirs of what it has freed, and frees those in the same way.
A put takes a stamp of its own shard before it reads its predecessor, and its chain is refused if a fence has come since. So each heir is either listed or refused, whoever dies meanwhile.
A refused put reads again, and after three refusals inherits nothing. Having the put look again after its commit was ruled out, since another chain can inherit from it before that.

**Test.** `a_put_that_overlaps_a_drop_does_not_keep_the_dropped_prompt` in `cluster/versions.rs`, and `a_branch_that_was_prepared_before_a_fence_is_refused_also_after_a_handover` in `protocol::state`.

**Cost.** A change of the protocol, and eight bytes in each record. One more read for each put that branches, and at least one more commit in each shard for a drop that frees chains.
Any listing of sessions is such a fence, and makes the branches that are under way try again.
