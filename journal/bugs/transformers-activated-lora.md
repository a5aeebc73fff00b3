# An activated LoRA gave wrong tokens

**How it showed.** With PEFT's `alora_invocation_tokens`, the second and third turns differed from `generate` alone, and their blocks were saved.

**Found by.** An independent tester of the clients.

**Cause.** Such an adapter applies only after the last invocation in the prompt. So a block depends on tokens that follow it, which its key does not cover.

**Fix.** `Sessions` refuses a model that has one, active or not.

**Test.** `test_an_activated_lora_is_refused`.

**Cost.** Those models cannot use the cache.
