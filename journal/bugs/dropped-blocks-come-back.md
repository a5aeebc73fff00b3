# Dropped blocks came back

**How it showed.** A host that had missed a drop put what followed a dropped prompt. From then on every host found the prompt again.

**Found by.** The independent audit of the client.

**Cause.** A new chain inherited whatever the local copy of its predecessor listed, without asking the directory, or even after that had said that it was gone.

**Fix.** A put reads its predecessor's record before it creates a chain, and inherits only the chunks that this lists. If there is no answer within a second, it inherits nothing. A put that overlaps a drop needed [another fix](put-during-a-drop-keeps-the-prompt.md).

**Test.** `a_put_on_a_host_that_missed_a_drop_inherits_nothing_that_was_dropped` in `cluster/versions.rs`.

**Cost.** One more read for each put that branches, which for a popular prompt goes to one shard.
