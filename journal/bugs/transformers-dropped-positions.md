# transformers gave wrong tokens for a model whose `generate` drops the positions

**How it showed.** With a restored cache, HyperCLOVAX-Vision-V2 gave other tokens under `prefill_chunk_size`, `use_cache=False` and `prompt_lookup_num_tokens`.
Since [the last fix](transformers-split-prefill.md), Kosmos-2.5 saved nothing, and `Sessions` raised `RuntimeError` for a hybrid under `quantize_dynamic`.
ProphetNet raised on any restored cache, and Mllama gave `AttributeError`.

**Found by.** An independent tester of that fix. A sweep of the models under those three options then showed that CPM-Ant and PaliGemma gave other logits under `use_cache=False`,
that EXAONE 4.5 was wrong as HyperCLOVAX was, and that Whisper's decoder raised.

**Cause.** Whether a model gets positions was read from the signature of `forward`, but `prepare_inputs_for_generation` may drop them. So HyperCLOVAX's prompt was appended
to itself, and each call of Kosmos was taken for one that lacks its positions. Dynamic quantization cannot take the NaN that tests the recurrent states.

**Fix.** `Sessions` asks `prepare_inputs_for_generation` whether it passes the positions on. If a model counts otherwise with them than without, only calls of the kind that
`generate` makes use or save blocks. Kosmos skips padding when it counts, but only within a call, so such a prompt bypasses the cache.
A call with `use_cache=False` is refused a restored cache if the model would overlook it.

A model is refused at the start if it fails to continue a trial cache, if its cache lacks one entry for each token in each layer, if its positions do not begin at 0, or if it is quantized dynamically to 8 bits.
That takes its scale from all tokens of a call, so no key can name its blocks.

**Test.** `test_transformers_inputs.py`, from `test_a_model_whose_generate_drops_the_positions_is_served_as_one_without` on.

**Cost.** Making a `Sessions` takes up to four more passes of four tokens. Dynamically quantized models had hits with `weights=`, and now have none. CPM-Ant and PaliGemma never had any.
EXAONE 4.5, whose plain turns were right, is now refused as a hybrid without positions: at its checkpoint, nothing tells a prompt that goes on from one that is fed again.

**A bug of this fix.** It also refused a model of which only the head is quantized, as an independent tester of it found. The head comes after all keys, and is left out now: `test_a_model_whose_head_alone_is_quantized_dynamically_is_served`.
