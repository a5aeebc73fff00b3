# A client that hung up during LMCache's own load ended vLLM

**How it showed.** The engine failed an assertion at the first such client, in 5 of 5 runs. It does so without our connector and plugin too.

**Found by.** An independent tester of [the neighbouring fix](abort-beside-lmcache-kills-vllm.md), who also wrote this one.

**Cause.** LMCache reports both the end of the load and the end of the request, and vLLM forgets the request at the first.

**Fix.** The plugin leaves out the second kind of report for a request that ended during a load. The engine then outlived 80 of 80 such clients.

**Test.** `test_a_request_that_ends_during_lmcache_s_load_is_reported_only_once`.

**Cost.** It remembers the ids of up to 4,096 such requests.

**Limits.** It was not run with several ranks, or with vLLM's own copy of the connector.
