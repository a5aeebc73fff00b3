# A cache was reused across the switch of a long RoPE

**How it showed.** With `longrope` or `dynamic`, a short prompt got the keys of a long one. With Phi-3, `save` raised after a plain `generate`.

**Found by.** The independent audit of the engines' adapters.

**Cause.** The frequencies depend on the length of the whole sequence, which no key covers.

**Fix.** A prompt beyond the original length is neither restored nor saved, and no call that passes it is recorded.

**Test.** `test_transformers_inputs.py::test_a_short_prompt_and_a_long_one_share_no_rotated_key`.

**Cost.** Such models share only prompts within their original length.
