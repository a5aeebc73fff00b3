# A replaced LoRA adapter met the pages of another

**How it showed.** After `load_inplace` from a new folder, other engines gave wrong tokens for the old adapter. Through LMCache, an adapter that was loaded again from its folder got the objects of its earlier self.

**Found by.** An independent tester (a model).

**Cause.** We followed adapters by name and path. A worker keeps them by number, and computes a request with whatever that number has now.

**Fix.** Each step tells the workers which adapters its requests ask for. One whose number holds another shares no more. LMCache's salt covers the adapter's files and how often its number has been replaced. It changes again at the next reset, since vLLM keeps the old pages until then.

**Test.** `test_a_request_that_runs_across_the_swap_of_its_adapter_stores_nothing_under_the_old_one` and `test_an_adapter_that_is_loaded_again_gets_no_object_of_its_earlier_self`.

**Cost.** Through LMCache, each request with an adapter lists that adapter's folder.
