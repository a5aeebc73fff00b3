# Opens that were refused waited one after another

**How it showed.** Sixteen engines opened a version that did not fit. The last had its `Full` after 6.4 s, although a call waits 4 s at most for memory.

**Found by.** Not recorded.

**Cause.** Since [an earlier fix](concurrent-opens-are-full.md), a caller waits while another reserves any of its shards. Its own reservation then began all its waits anew.

**Fix.** Its waits count from when it began to wait behind the other. It still makes an attempt of its own, so nobody inherits the refusal of a caller who wanted more, or had less time.

**Test.** `callers_that_are_refused_together_wait_no_longer_than_one_alone` in `weights/holds.rs`, in virtual time.

**Cost.** A caller who has spent its 4 s behind another evicts for its remaining shards, where it would have waited for moves again.
