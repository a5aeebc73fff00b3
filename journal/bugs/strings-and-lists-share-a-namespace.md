# Models that differed in a string or a list shared their blocks

**How it showed.** Two models of one class of the caller's had one namespace, although an attribute such as a list of steered layers differed.

**Found by.** An independent tester (a model), by reading.

**Cause.** `_attributes` took only numbers and tensors.

**Fix.** It also takes strings, enums, dtypes and collections, less what torch and transformers note there, such as the model's path.

**Test.** `test_a_class_of_the_callers_is_known_by_its_strings_and_collections`.

**Cost.** Such classes get new namespaces. One that keeps a growing list, or a string that differs among hosts, shares nothing.

**Wrong guesses.** None.
