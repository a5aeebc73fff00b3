# Compiling a model changed the namespace of named weights

**How it showed.** With `weights=`, a model under `torch.compile` missed all that the same model had saved without it.

**Found by.** An independent tester of [the fix that caused it](transformers-cast-buffers.md).

**Cause.** The hash of the buffers covers their names, to which the compiler's wrapper adds its own.

**Fix.** That part of a name is left out.

**Test.** `test_compiling_does_not_change_the_namespace_of_weights_that_are_named`.

**Cost.** None. A buffer that grows with the longest sequence, as XGLM's table of positions does, still changes the namespace of a `Sessions` that is made afterwards.
