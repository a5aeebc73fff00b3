# A node that was cut off stalled its engine

**How it showed.** First tokens took 10 s, with all pages held by saves.

**Found by.** The independent audit of the engines' adapters.

**Cause.** The node answered for its status, so each put was tried, and held its pages for the whole timeout.

**Fix.** `Layer.write` has a circuit breaker, for all adapters. A slow failure skips writes for two timeouts, after which one at a time is tried. Puts and sessions' writes each have their own, and reads have none.

**Test.** `test_engine_identity.py::test_puts_that_time_out_are_not_tried_for_a_while_and_hits_go_on`.

**Cost.** One shard that is down costs the puts to all others for that time.
