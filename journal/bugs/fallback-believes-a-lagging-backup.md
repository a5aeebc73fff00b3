# A turn that fell back believed a backup that was behind

**How it showed.** While a shard was stalled, 24 of 46 turns missed all blocks of sessions that had just moved. Their homes had them.

**Found by.** The outside check of the promises, profile `snug`, seed 16012. The independent tester who ran a later one traced it. That run's record was gone by then, so the match rests on its timings.

**Cause.** The turn took the first record that any member gave. The second backup gets its entries once a tick, and may stay behind for the whole stall. It named the former home.

**Fix.** While keys are missing, the turn goes on to each record that differs. It waits for silent members only until some home has answered with a copy.

**Test.** `a_turn_that_fell_back_looks_beyond_a_backup_that_has_not_heard_of_a_move`.

**Cost.** A turn that has fallen back, and whose session's home has no copy or is dead, may wait up to 250 ms longer before it misses.
