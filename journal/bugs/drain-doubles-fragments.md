# A drain left two fragments of a stripe on one host

**How it showed.** After drains that were undone, one host's SIGTERM cost misses.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** With no other host free, a drain doubles fragments, and holders that drained together chose the same heir. Nothing spread them again, since repair counted fragments and not hosts.

**Fix.** A drain asks all of the stripe's members, and chooses the heir that `Placement` gives its fragment. An undo makes the holders [compare](growth-loses-sessions-on-disk.md), which moves doubles and drops duplicates.

**Test.** `a_host_gets_its_fragments_back_when_its_drain_is_undone`, and `wherever_fragments_lie_they_end_on_the_first_members_one_on_each`.

**Cost.** Fragments move twice for a drain that is undone. Nothing is moved to drives that are over 94% full, so a double stays while all candidates are.
