# A chunk was not made whole after a loss during a partition (open)

**How it showed.** Five simulated hosts with drives. One lost its power, another was cut off for 1.4 s, and the first was forgotten meanwhile.
After 90 s of rest, memory was flushed and a third host was killed. A session then had 1 of its 20 blocks.

**Found by.** The `endurance` campaign, in one of 139 seeds. That was seed 1064 of a build that was not kept, and a seed repeats only on the same sources.

**Cause.** Not traced. Repair is started by news, and has no loop that compares. A round that ran during the partition may have counted as done.

**No fix was tried.** Recorded groups with one reconciler are to replace that code. This scene should be one of their stories.
