# A request with a long session name saved nothing

**How it showed.** With a name of over 512 bytes, a conversation was computed anew on every other host. Without a name it would have been saved by its keys.

**Cause.** The adapters took the refusal of the name for a fault of the node, after which a request only reads.

**Fix.** A name that is refused as invalid counts as none. The client decides that, so names that are reserved or are not valid text are covered too, with no second copy of the rules.
A digest of the name would have kept a session, but one that no router could move or free by the name that it knows.

**Test.** `test_a_name_that_no_session_can_have_counts_as_none`. An older test used a long name for a session that cannot be opened. It now has the open fail as unavailable, with the same assertions.

**An independent attempt.** A real vLLM with a hybrid model and KV events got five odd names: too long, reserved, or with control characters. Each second turn had 640 of 650 tokens cached, and the same answer.
The tokens for events had no test, and now have `test_tokens_are_stored_although_no_session_can_have_their_request_s_name`.
