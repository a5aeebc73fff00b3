# A decoder waited for a prefiller of another namespace

**How it showed.** With two ranks in the prefiller and one in the decoder, every request waited out `timeout`, and nothing was logged.

**Found by.** A trial of the product by its documents.

**Cause.** The prefiller's answer said that blocks were coming, and not where.

**Fix.** The answer has a digest of its ranks' namespaces. A decoder with another digest looks for its own blocks as for any request, and warns once.
It is a digest because the answer may reach a client. The decoder does not clear `do_remote_prefill` in the request, which another connector may read.

**Tests.** `test_vllm_waits.py::test_a_decoder_waits_only_for_a_prefiller_of_its_own_namespace`.

**What stays.** A decoder that is asked before the prefiller has answered cannot know, and waits as it does for a dead one. So does one whose greetings `MultiConnector` has replaced by another connector's.
