# A turn's late open brought a freed session back

**How it showed.** Turns fell back on a cut-off host, and their sessions were freed elsewhere. After the cut the sessions existed again, empty.

**Found by** the independent audit of admitted faults.

**Cause.** [An open cannot be taken back](late-open-keeps-freed-blocks.md), and creates its session.

**Fix.** A shard already remembers the names that it has freed lately. It now refuses the first request of an open that would create one of them.
The node sends a second only if no turn has meanwhile been told to go on without that shard.

**Test.** The story `attachments::a_turn_s_open_that_lands_after_the_free_does_not_keep_its_blocks`. It had required the open to land, and now requires that it creates nothing, and that the name can be used again.

**Cost.** One more commit for the first open of a name within ten to twenty minutes of its free.

**Read, and not shown.** The second request can be late too. That takes a cut between the two, and another free. So can the first, if the shard has forgotten the name by then.

**Wrong guesses.** None.
