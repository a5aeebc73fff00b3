# A model that does not name the mask saw its prompt twice

**How it showed.** A subclass whose `forward` names `position_ids`, and leaves `attention_mask` to its `**options`, gave wrong tokens after every hit.

**Found by.** An independent tester (a model).

**Cause.** `generate` then makes no mask, takes the whole prompt for new tokens, and numbers them behind the cache. The model's hooks cannot tell that from a prompt that goes on.

**Fix.** Such a model neither restores nor saves, and the log says why.

**Test.** `test_a_model_whose_forward_does_not_name_the_mask_is_not_fed_its_prompt_twice`.

**Cost.** It has no hits until it names the mask, even if its callers pass one, which did work.

**Wrong guesses.** None.
