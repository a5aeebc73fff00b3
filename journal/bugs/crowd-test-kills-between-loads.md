# The test of a crowd killed its source between two loads

**How it showed.** `test_a_crowd_whose_source_dies_half_way_gets_the_right_tokens_and_saves_the_right_blocks` failed once on an idle machine. Every token was right, but no transfer had failed.

**Found by.** The project's own tests. Who ran them is not recorded.

**Cause.** The test was wrong. It killed the source after the fourth copy, and took it for granted that a load was then under way. In three traces the loads came mostly one at a time, in four to eight copies,
with gaps of up to 0.9 s in which vLLM had been promised nothing. The fourth copy can be at a load's end. The failed run's own log was not kept, so this is inferred from those traces.

**Fix.** After the fourth copy, the test also waits for a load that still lacks 40 of its 60 blocks. Its workload, limits and assertions are the same.

**Cost.** None to the system.
