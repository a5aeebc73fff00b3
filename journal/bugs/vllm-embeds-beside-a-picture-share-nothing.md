# A request with a picture and embeddings shared nothing in vLLM

**How it showed.** A second engine had no hit for a chat request with a `prompt_embeds` part and a picture.

**Found by.** An independent tester (a model).

**Cause.** vLLM hashes such embeddings after the step at which we note its hashes, so they were taken for a client's.

**Fix.** They are noted where vLLM adds them.

**Test.** `test_embeddings_beside_a_picture_go_by_their_contents`.

**Cost.** None.
