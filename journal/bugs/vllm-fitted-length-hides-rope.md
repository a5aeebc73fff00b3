# vLLM's fitted length hid its rotary embedding

**How it showed.** With a `longrope` model, one engine was fitted to 4,064 tokens by `--max-model-len -1`, and another was given that number. They shared 640 tokens, and the answer was wrong.

**Found by.** An independent tester of the clients.

**Cause.** vLLM chooses that embedding at the load, by the model's full length, and fits the length afterwards. The namespace had only the fitted one.

**Fix.** It also says whether the length was fitted.

**Test.** `test_a_length_that_was_fitted_to_the_memory_is_not_taken_for_one_that_was_given`.

**Cost.** Every namespace of vLLM changes once. Two such engines share nothing, whatever their embedding.

**Limits.** By that tester's reading, `model_class_overrides`, `model_loader_extra_config` and `ignore_patterns` are not in the namespace either. No wrong answer was shown with them.
