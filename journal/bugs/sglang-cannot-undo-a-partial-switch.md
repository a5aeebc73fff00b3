# SGLang ended at a switch to a partial version, once its own was deleted

**How it showed.** The served version was pruned, and the next one lacked a weight. The engine exited.

**Found by.** Its author, by reading. The check that a load fills every parameter had brought it about.

**Cause.** The gap shows only after the other weights are overwritten. SGLang then loads the former version, and ends if it cannot.

**Fix.** Before anything is written, the new tensors' names and shapes are compared with the served version's. If one is lacking and that version cannot be opened, the switch is refused.

**Test.** `test_an_engine_serves_and_shares_on_after_a_switch_that_cannot_be_made`.

**Cost.** Once the served version is deleted, a switch to one that names its tensors otherwise needs a restart.

**Wrong guesses.** That a copy of the parameters could be the way back. SGLang's rollback would pack them a second time. And that the head may always be absent: an independent tester (a model) ended an engine with an untied one.
