# A stream ended as if it were whole after a cancelled wait

**How it showed.** After `asyncio.wait_for` had timed out once, the stream gave no more batches, no error and no count of missed blocks.

**Found by.** An independent tester (a model).

**Cause.** Dropping the Rust future ends the stream, as its documentation says. Python's did not.

**Fix.** In Python, a stream whose wait was cancelled or interrupted gives `Unavailable` from then on.

**Test.** `test_a_stream_whose_wait_was_cancelled_does_not_end_as_if_it_were_whole`.

**Cost.** None.

**Wrong guesses.** That the stream could go on. The cancellation may come after a batch has been taken, which would leave a gap.
