# A turn's read lost its precedence on a busy drive

**How it showed.** `drives::a_turn_reads_before_the_background` failed now and then, and always once each read of the drive took 5 ms longer.

**Found by.** CI. The independent audit of the tests that failed now and then reproduced it.

**Cause.** The shaper kept a turn's place for 2 ms after each piece, and a read books its next piece only when the drive has answered. The background then got every other piece.

**Fix.** A turn's read holds its place from its beginning to its end. Under a cap, background work on the same drive waits for it. That on other drives gets only the time that the turn leaves unused, so no drive waits for a slow one.
Work that an engine waits for still shares the rate with turns.

**Tests.** `drives::a_turn_keeps_its_precedence_while_a_busy_drive_answers`, and the shaper's `behind_a_turn_that_is_slow_between_pieces_the_background_gets_only_what_would_be_lost`. The test that failed is unchanged.

**Cost.** Under a cap, a drive's writes pause for the whole of a turn's read, even if the cap is not reached. Without a cap, a counter for each read.

**What the fix broke.** Background work first waited until no turn was reading the drive. Reads that overlapped then kept every write waiting, however far they were below the cap.
Each piece now waits only for the reads that were under way when it came, as `turns_whose_reads_overlap_leave_writes_the_rest_of_the_rate` shows. Under such reads a drive writes about one piece in the time of one read.
