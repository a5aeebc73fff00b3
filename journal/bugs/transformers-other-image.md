# One user was answered about another's picture

**How it showed.** A new session with the same question and another picture got the first one's blocks.

**Found by.** The independent audit of the engines' adapters.

**Cause.** Keys cover token ids, and a picture's are placeholders.

**Fix.** A prompt with a placeholder is neither restored nor saved. For a model whose placeholders are unknown, the hook in `transformers_inputs` sees the further arguments: it saves nothing from that call, and refuses it a restored cache.

**Test.** `test_transformers_inputs.py::test_nobody_is_answered_about_anothers_picture`.

**Cost.** Conversations with pictures are computed whole in each turn. Restoring the text before a picture was left out, because some models derive positions from the whole prompt.
