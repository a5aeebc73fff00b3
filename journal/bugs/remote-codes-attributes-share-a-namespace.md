# Models with a folder's own code shared blocks although a string differed

**How it showed.** A mode was set on a class that came with `trust_remote_code`. The second model was answered from the first one's blocks.

**Found by.** An independent tester (a model).

**Cause.** Of such a class the namespace had only the source and the numbers.

**Fix.** In part: it has the strings too. Tensors are still left out, since such code keeps its tables in them. So is whatever is set on a class instead of the model.

**Test.** `test_a_model_with_other_code_has_another_namespace`. `known_issues/remote-codes-attributes-share-a-namespace.py` shows the rest.

**Cost.** None.

**Wrong guesses.** None.

**Since.** [A label](../following-vllm.md#which-model-this-is) has replaced this guess, and the script of the known issue has become a passing test.
