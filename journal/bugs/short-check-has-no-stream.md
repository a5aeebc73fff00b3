# A check of three seconds failed on "0 of 0 calls of stream"

**How it showed.** `tensorkeel check --seconds 3 --rate 100`, with seeds 2 and 3.

**Found by.** The independent audit of known defects and the checkers' excuses.

**Cause.** The judge demanded successes of every kind of call, also of one that so short a run had not drawn.

**Fix.** In a run of under 15 s, a kind with fewer than 20 calls is not judged. Longer runs are judged as before.

**Test.** `only_a_run_of_a_few_seconds_may_have_too_few_calls_to_judge`.

**Cost.** None to the system.
