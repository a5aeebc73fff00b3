# SGLang did not start from the checkout of a complete Falcon-H1

**How it showed.** It ended with "no tensor that SGLang knows fills all of model.layers.0.k_norm.weight".

**Found by.** An independent tester (a model).

**Cause.** A first load must fill every weight. SGLang's Falcon-H1 makes two norms in each layer that it never calls, and no checkpoint has them.

**Fix.** Those two are not demanded of that class.

**Test.** `test_only_a_norm_that_sglang_never_calls_may_stay_unfilled`.

**Cost.** Another model with such layers needs its own entry.
