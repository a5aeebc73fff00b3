# vLLM saved pages that another connector had loaded

**How it showed.** A prefiller got new weights before its decoder, which had NIXL's connector beside ours. The decoder saved those pages, and an engine with only our connector then gave wrong tokens.

**Found by.** An independent tester (a model).

**Cause.** `MultiConnector` tells a child nothing of another's load, and we saved every page of a request.

**Fix.** `siblings.ForeignPages` follows the pages that are allocated for such a request. A request that hits one of them in vLLM's own cache counts as such a request too. None of them saves.

**Test.** `test_what_another_connector_has_loaded_is_not_saved_nor_what_follows_it`, and its control.

**Cost.** Those conversations are not shared until vLLM has evicted the pages, even if the other connector's were sound.

**Wrong guesses.** That it is enough to mark the request: the next turn hits its pages in vLLM's cache. A set of their hashes would grow without a bound.
