# A request that ran across a reload stored pages under the old weights' name

**How it showed.** It was suspected from reading. The scheduler's half of vLLM's own copy of LMCache's connector now shows it, with a stand-in for the server: after a reload, a request that had begun before ordered a store under the shared salt.
A whole engine cannot show it, since that copy does not start with the LMCache that is tested.

**Cause.** At a reload the plugin ends the stores of running requests by `max_offload_tokens = 0`. LMCache's connector heeds that, and vLLM's copy does not know it.

**Fix.** The plugin has that copy heed it too. Giving the request a new salt would have been one line, but its lookup and its locks are held under the old one, and the useless objects would still be stored.

**Test.** `test_a_request_that_runs_across_a_reload_stores_nothing_through_vllm_s_copy`, with a control that stores.
