# A vLLM without our connector kept its old head after a switch

**How it showed.** With the loader alone, on the CPU, a model with a tied head gave the tokens of no version after a switch.

**Found by.** An independent tester (a model).

**Cause.** vLLM leaves the packed copy of a tied head old. Only the connector's wrapper of a reload packed it again.

**Fix.** The loader does that, at the end of every reload.

**Test.** `test_an_engine_without_the_connector_gets_the_new_tied_head`.

**Cost.** None.

**Wrong guesses.** None.
