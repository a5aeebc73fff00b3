# Models that differed in a function shared their blocks

**How it showed.** A class of the caller's applied `self.steer` to its embeddings. The model with `torch.neg` was answered from the blocks of the one with `torch.abs`.

**Found by.** Its author, by reading, after [strings and lists](strings-and-lists-share-a-namespace.md) were covered.

**Cause.** `_attributes` left out functions, NumPy's arrays and other objects.

**Fix.** In part. A function is known by its code, defaults and closure, a builtin by its name, and an array by its bytes. Other objects, and the globals that a function reads, have no name that holds across processes. To share nothing beside one would also stop models that only keep a tokenizer or a logger.

**Test.** `test_a_class_of_the_callers_is_known_by_its_functions_and_arrays`. `known_issues/object-attribute-shares-a-namespace.py` shows the rest.

**Cost.** Such a class shares only between processes with one version of Python.

**Wrong guesses.** None.

**Since.** [A label](../following-vllm.md#which-model-this-is) has replaced this guess, and the script of the known issue has become a passing test.
