# vLLM ended if NIXL's connector stood beside ours

**How it showed.** The first prefill ended the engine with "Key clash". With ours listed first, or with KV events, it did not start. A decoder waited out `timeout` for each request.

**Found by.** An independent tester (a model).

**Cause.** `MultiConnector` gives all children the first one's handshake, and refuses two answers with one key. We also took NIXL's `do_remote_prefill` for ours.

**Fix.** Beside another connector, each child gets its own handshake, and we leave the answer to it. A decoder does not wait for a prefiller that names a `remote_engine_id`.

**Test.** `engines/tests/test_vllm_siblings.py` with a stand-in, in both orders, and `test_a_decoder_does_not_wait_for_another_connectors_prefiller`.

**Cost.** Four methods of `MultiConnector` are wrapped.

**Wrong guesses.** None.
