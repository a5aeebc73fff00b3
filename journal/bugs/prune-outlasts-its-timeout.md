# A prune outlasted its timeout

**How it showed.** On a host that was cut off, a prune with a timeout of 2.5 s took 4.2 s.

**Found by.** The outside checker.

**Cause.** Each step had the whole timeout.

**Fix.** All steps share one deadline.

**Test.** `saved::prunes::all_steps_share_the_timeout`.

**Cost.** A prune of very many versions needs a longer timeout, or a repeat.
