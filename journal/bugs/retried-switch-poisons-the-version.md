# A switch after a failed one gave other engines wrong blocks

**How it showed.** A vLLM's switch failed half way, and the next succeeded with a layer that lacked a tensor. Healthy engines with that version then gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** vLLM keeps a failed reload's counts, so a layer counted as full too early. The adapter believed that count, and named the blocks by the version alone.

**Fix.** A layer that has a count before a reload begins is taken as left out. The engine logs that, and shares only if a witness has the same tensors, or after another switch.

**Test.** `test_a_reload_that_goes_on_where_a_failed_one_has_stopped_is_not_trusted`.

**Cost.** None.

**Wrong guesses.** None.
