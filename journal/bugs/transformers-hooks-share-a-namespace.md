# A steered model shared with the plain one

**How it showed.** A plain model restored the keys of one with a forward hook, and gave other tokens.

**Found by.** An independent tester (a model).

**Cause.** Nothing looked at hooks, at a replaced `forward`, or at a replaced layer.

**Fix.** Each call checks for hooks and forwards that are not torch's, transformers', accelerate's or PEFT's, also global ones, and each look for patches of the model's classes and functions. With one, nothing is restored or saved. The namespace has each layer's class and numbers, and for the caller's own its source and tensors.

**Test.** `test_a_model_shares_only_while_it_is_as_its_namespace_says`, and `test_a_layer_of_the_callers_is_known_by_its_attributes`.

**Cost.** A hook that only observes also ends the sharing. So does a library that patches transformers' layers for speed. A patch of torch's own functions is not seen.
