# `load` left out a folder's own `generate`

**How it showed.** With `trust_remote_code=True`, `from_pretrained` takes `custom_generate/generate.py`. `load` gave the built-in one without a word.

**Found by.** An independent tester of [the neighbouring fix](transformers-load-ignores-adapter-and-code.md).

**Cause.** Only `auto_map` counted as code of its own.

**Fix.** That file counts too, so the load is refused.

**Test.** `test_transformers_does_not_pass_over_a_generate_that_it_was_told_to_trust`.

**Cost.** Leave out `trust_remote_code` to get the built-in one.
