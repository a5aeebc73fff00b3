# A chunk was not made whole after a loss during a partition

**How it showed.** Five simulated hosts with drives. One lost its power, another was cut off for 1.4 s, and the first was forgotten meanwhile.
After 90 s of rest, memory was flushed and a third host was killed. A session then had 1 of its 20 blocks.

**Found by.** The `endurance` campaign, in one of 139 seeds. That was seed 1064 of a build that was not kept, and a seed repeats only on the same sources.

**Cause.** Not traced. Repair was started by news, and had no loop that compares. A round that ran during the partition may have counted as done.

**Fix.** That code is gone: see [drive-groups.md](../drive-groups.md). A pass that has not heard one of the group's nodes does not count as done, and holders compare checksums besides.

**Test.** `a_loss_is_repaired_although_another_holder_is_cut_off_when_that_begins` plays this scene. It was not seen to fail on the old code, so the cause stays a guess.
It passed 40 seeds with recorded groups.
