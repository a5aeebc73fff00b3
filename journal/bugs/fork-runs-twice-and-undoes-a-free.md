# A fork ran twice, and undid a free

**Seen:** a fork committed, and its reply was lost. Another host freed the child. Then the shard was lost, and the child was there again.

**Found by.** The simulator, with seed 1092131. The independent audit of known defects reproduced it on real processes.

**Cause:** the requester sent its open requests to each new owner. A new generation has no receipts, so it executed the write again. Opens and puts had the same gap.

**Fix:** a write remembers the first generation whose owner it may have reached. A later one is sent its cancellation, and the caller gets `Unconfirmed`.
A write that was only ever addressed to an owner which was known to be dead still runs. The exception in the semantics is gone.

**Tests:** `a_write_whose_reply_was_lost_with_its_shard_does_not_run_again_and_undo_a_free`, and on real processes
`a_write_that_is_under_way_when_its_shard_is_lost_is_unconfirmed_and_does_not_run_again`.

**Cost:** a write that is under way when its shard is lost ends as `Unconfirmed`, even if it never arrived, and must be repeated.
