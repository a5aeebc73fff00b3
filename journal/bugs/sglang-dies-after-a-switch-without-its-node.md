# A switch that failed before any tensor was read ended SGLang

**How it showed.** With its node down, or both versions pruned, the engine refused the switch and ended at its next request.

**Found by.** An independent tester (a model).

**Cause.** Our loader was a generator, so it failed only within `load_weights`. SGLang then takes the model for half written.

**Fix.** All shards are opened and mapped before the loader returns, and the ranks fail together. An engine whose weights turn out to be untouched shares again without a flush.

**Test.** `test_an_engine_serves_and_shares_on_after_a_switch_that_cannot_be_made`.

**Cost.** One exchange among the ranks for each switch.
