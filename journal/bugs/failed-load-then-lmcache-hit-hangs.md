# A request waited for ever after a failed load, if LMCache had its prompt by then

**How it showed.** Both connectors were children of a `MultiConnector`. Our load failed, LMCache had a hit at the second asking, and the request never ended.

**Found by.** An independent tester of [the neighbouring fix](failed-load-poisons-lmcache.md).

**Cause.** LMCache begins a load only at a request's first allocation, but promises one whenever it has a hit.

**Fix.** The plugin answers for it with no hit if the request has had pages and nothing is computed. A request that was preempted starts afresh as before.

**Test.** `test_no_hit_is_promised_that_would_never_be_loaded`, with the real connector and a stand-in for its server. On a real engine, 5 of 5 such requests then ended with the right tokens.

**Cost.** Such a request is computed, although LMCache has its prompt.
