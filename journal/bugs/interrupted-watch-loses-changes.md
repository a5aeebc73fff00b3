# An interrupted watch lost its changes

**How it showed.** Ctrl-C, or another signal whose handler raised, came just before the answer to `watch.changes()`. No later call gave those changes.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The watch had noted them as reported before Python looked for signals and dropped the result.

**Fix.** An interrupted call gives its keys back, and the next one reports where each is by then. An independent tester of the fix found that it had left out asyncio.

**Test.** `test_changes_that_a_signal_has_interrupted_are_given_by_the_next_call` and `test_changes_that_a_signal_has_interrupted_are_given_again_in_asyncio`.

**Cost.** After an interruption, a key may be reported with the tier that the caller already knows.
