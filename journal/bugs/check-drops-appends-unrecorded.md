# The check dropped appends without recording them

**How it showed.** Seed 111 of `campaign promises`: "block 2147497465 is visible, but no write of it can have landed". The record had no call that offered that block.

**Found by.** The simulator.

**Cause.** The episode that races the drives writes eight sessions at once, six blocks at a time. The first failure dropped the other seven, and a call is recorded only when it returns. One dropped append landed. That is by reading, and fits the record.

**Fix.** All eight run to their end, and the episode goes on with those that were written.

**Test.** None of its own. The seed has another trace after any change.

**Cost.** None.
