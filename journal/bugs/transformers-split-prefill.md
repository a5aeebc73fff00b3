# transformers gave wrong tokens for Jamba, Zamba, Bamba, MPT and Bloom

**How it showed.** Two plain turns gave other tokens than without `Sessions`: Jamba and Zamba from the first, Bamba from the second. Bamba's wrong blocks reached other sessions.
MPT was wrong with its defaults, and Bloom under options that feed the prompt again. Gemma 2 under `eager` took blocks that `sdpa` had computed without its cap on the logits.

**Found by.** An independent tester of the clients and connectors.

**Cause.** A turn splits the prefill at a block's end. Mamba-1's layers read their state only for a single token, and Bamba counts from 0 unless it is given positions.
A prompt that is fed again was recognised only by its positions, which MPT and Bloom do not take. The implementation of attention was in no namespace.

**Fix.** `Sessions` tries the model out when it is made.

- It fills the recurrent states with NaN and feeds several tokens. A model that loses the NaN is refused. Unlike a comparison of logits, that needs no tolerance for each dtype.
- The checkpoint is computed with positions. If a model counts otherwise without them, such a call is refused a restored cache and saves nothing.
- A model without positions is restored only up to where the next token is not the prompt's first. So the tokens tell whether the prompt begins again, even if it repeats itself.
- The implementation of attention is in the namespace.

**Test.** `test_transformers_inputs.py`, from `test_a_model_that_cannot_go_on_from_its_states_is_refused` on.

**Cost.** Jamba and Zamba are refused, as is a hybrid that takes no positions. Making a `Sessions` takes up to six more passes of four tokens. A model without positions
sometimes restores fewer blocks. The namespaces change once, which also leaves Bamba's wrong blocks behind.

This fix [missed some models](transformers-dropped-positions.md).
