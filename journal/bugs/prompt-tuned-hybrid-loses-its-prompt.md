# A hybrid with prompt tuning answered without its tuned prompt

**How it showed.** Under PEFT's prompt tuning, a hybrid's first turn gave other tokens than the model alone, and `save` raised.

**Found by.** An independent tester (a model).

**Cause.** The probes ran the model within the wrapper, and so missed the tokens that the wrapper adds. A checkpoint is computed past the wrapper too.

**Fix.** The sample, which does go through the wrapper, must have one entry for its one token. Otherwise the model is refused.

**Test.** `test_a_wrapper_that_puts_tokens_before_the_prompt_as_prompt_tuning_does_is_refused`.

**Cost.** Prompt-tuned models that are no hybrids are refused too.

**Wrong guesses.** None.
