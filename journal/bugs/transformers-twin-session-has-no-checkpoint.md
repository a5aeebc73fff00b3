# A hybrid's session in transformers got no checkpoint of its own

**How it showed.** A second session with the same prompt had all blocks and no state, so it missed once the first was freed.

**Found by.** An independent tester (a model).

**Cause.** A checkpoint was saved only if the turn had computed it.

**Fix.** A session also saves one that it has restored at the end of its prompt.

**Test.** `test_a_session_that_resumes_from_anothers_checkpoint_gets_its_own`.

**Cost.** A turn that adds no whole block writes its checkpoint again.
