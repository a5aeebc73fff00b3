# Writes that raced for room evicted too much

**How it showed.** `a_drain_evicts_from_full_drives_if_the_operator_accepts_that` failed now and then, because the heir had evicted four chunks for three. On dd484ae1 its scene did so in 3 of 141 runs.

**Found by.** Its author, when the test failed on a busy machine.

**Cause.** A write that found the drive full after its own eviction took the free space for too scattered, and evicted its whole size and a margin. But another write had only taken the room.

**Fix.** It evicts that much only if the drive's count shows no lack.

**Test.** That test, which shows the race only by chance. A loop of its scene showed it in 3 of 20 runs just before the fix, and in none of 66 after it.

**Cost.** None.

**Wrong guesses.** That the freed space was still being erased.
