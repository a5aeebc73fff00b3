# A repair onto a full drive evicted pinned forks

**How it showed.** A host with a smaller drive came back empty and was repaired. After the parents were freed and another host died, up to 11 of 40 pinned forks were lost.

**Found by.** An independent tester of [the fix that caused it](repairs-and-drains-lose-the-order-of-eviction.md).

**Cause.** A fork gains a shared fragment by a survey, which did not say that it is pinned. It used to count as just used until the holder asked the directory. Dated back, it was the first to be evicted.

**Fix.** The survey carries the pin, and the holder takes it together with the references.

**Test.** `a_repair_onto_a_drive_that_is_too_small_keeps_pinned_forks`. It is a race with the sweep, and failed in one of six runs without the fix.

**Cost.** None.
