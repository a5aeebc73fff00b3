# A pause of two holders made reads evict idle sessions

**How it showed.** Two of four hosts were paused for 4 s. Reads of sessions in memory had those written again, which evicted others for good.

**Found by.** An independent tester (a model).

**Cause.** The fix that writes a used session again took a silent holder for one that had lost its fragment.

**Fix.** Nothing is written again unless all holders have answered.

**Test.** `reads_while_two_holders_are_silent_write_nothing_again`.

**Cost.** An evicted session is not written again while a holder of its group is silent.

**Wrong guesses.** None.
