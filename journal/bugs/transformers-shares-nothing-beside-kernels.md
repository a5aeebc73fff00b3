# transformers shared nothing once the package `kernels` was installed

**How it showed.** A plain Llama neither saved nor restored, although no kernel was asked for.

**Found by.** An independent tester (a model).

**Cause.** The package makes a layer around `apply_rotary_pos_emb` at import, which was taken for a patch.

**Fix.** Such a layer is judged by the function inside it, and by any `forward` that has been put in its place.

**Test.** `test_a_function_that_the_package_kernels_has_only_wrapped_ends_no_sharing`, with a stand-in for that layer.

**Cost.** None. A model that does run kernels from the Hub shares nothing.
