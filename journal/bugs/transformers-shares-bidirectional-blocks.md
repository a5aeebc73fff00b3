# A model that attended both ways saved blocks for causal ones

**How it showed.** One process cleared `is_causal` on its layers, or later on its configuration. An untouched model on another host then gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** The namespace and the watch took a layer's integers and floats, and no flags. Causality was read only from the configuration.

**Fix.** Flags count too, but for those that only choose outputs or training. A decoder whose self-attention is not causal shares nothing.

**Test.** `test_a_model_whose_layers_were_made_to_attend_both_ways_shares_nothing`, and the case `with_another_flag`.

**Cost.** New namespaces, as for this release anyway.

**Wrong guesses.** None.
