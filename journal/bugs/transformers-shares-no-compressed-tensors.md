# A compressed-tensors checkpoint shared nothing in transformers

**How it showed.** A W8A8 model from a plain `from_pretrained` neither saved nor restored.

**Found by.** An independent tester (a model).

**Cause.** The package wraps each layer's `forward`, which was taken for a patch of the caller's.

**Fix.** Its wrappers are known, except those that call the caller's hooks. Each layer's scheme, status and switch are part of the name.

**Test.** `test_a_model_that_compressed_tensors_rounds_shares_with_those_that_round_alike`.

**Cost.** A look also reads each quantized layer's scheme.
