# SGLang kept its old experts after a switch to a `state_dict`

**How it showed.** The switch succeeded, and the engine gave wrong tokens. One that started with such a version had experts that were never filled.

**Found by.** An independent tester (a model).

**Cause.** transformers stacks a layer's experts, and SGLang skips names that it does not know.

**Fix.** Stacks are taken apart by transformers' own rule for saving. For all else, `sglang_filling.py` marks each weight, projection and expert before the load of a checkout, and fails it if a mark is left. A later load must also fill whatever the first changed. SGLang then goes back to the earlier version. With that evidence, a version need no longer have all names of the first for the engine to share.

**Test.** `test_an_engine_starts_with_stacked_experts_and_switches_to_others`, and `test_a_later_load_must_fill_all_that_the_first_did_even_if_with_the_same_values`.

**Cost.** A switch to a part of a model fails. So does a `state_dict` that saving would rename, such as Mixtral's, and a model with an unused weight other than a tied head or that of a layer that shares its keys. Scales are not checked.
