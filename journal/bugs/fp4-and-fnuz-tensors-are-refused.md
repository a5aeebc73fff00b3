# Valid safetensors with narrow floats were refused

**How it showed.** A file with AMD's two 8-bit floats could not be published. One with 4-bit floats was published, but `Tensor.torch()` raised, and so did both loaders.

**Cause.** safetensors 0.7 does not know the first two. The export by DLPack had only elements of whole bytes.

**Fix.** safetensors 0.8, and DLPack's codes for all three. A file counts single 4-bit floats and PyTorch counts pairs, so the export has two lanes and half the last dimension.

**Test.** `test_narrow_floats_arrive_as_safetensors_reads_them`.

**What remains.** 6-bit floats, and 4-bit ones with an odd last dimension, have only `data`. PyTorch has no type for them.
