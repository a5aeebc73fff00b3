# The simulator judged a drive before its holder could sweep

**How it showed.** Seed 71066714, one of 100,000, ended with a drive that was not empty.

**Found by.** An independent run of the campaign.

**Cause.** A restart that was still due came 0.09 s before the verdict. A holder first asks about its fragments a second after its start. The node was right, and the checker wrong.

**Fix.** The wait for the drives is repeated if a process has started during it. Every running node is still judged.

**Test.** `a_drive_is_empty_once_a_node_that_restarted_after_the_last_free_has_swept`.

**Cost.** None.
