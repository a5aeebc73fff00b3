# A failed load of ours had LMCache store the wrong pages

**How it showed.** Both connectors were children of a `MultiConnector`. A node died during a load, or the cache was reset. That request was right, and the next with its prompt got wrong tokens from LMCache: 12 of 12.

**Found by.** An independent tester of the clients.

**Cause.** vLLM frees the pages of a load that has come to nothing, and allocates others. LMCache only ever adds to its table of a request's pages, unless it had a hit itself. So it stored from the first ones.
[Recomputing under `MultiConnector`](multiconnector-fails-requests.md) would have made that the default.

**Fix.** When a request that has pages in that table is given pages with nothing computed, the plugin empties the table. LMCache then stores nothing for it, or only under a salt that nobody has.

**Test.** `test_pages_that_a_failed_load_has_cost_a_request_are_not_stored`.

**Cost.** Such a request leaves nothing in LMCache.

**Limits.** No other connector was tried beside ours.
