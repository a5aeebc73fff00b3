# A client that hung up during a load gave others wrong tokens, and then ended vLLM

**How it showed.** Both our connector and LMCache's were children of a `MultiConnector`. A client went away while its prompt was being loaded from another host. Later requests got wrong tokens, and the engine failed an assertion when the load ended. It took no fault.

**Found by.** An independent tester of the clients.

**Cause.** vLLM frees an aborted request's pages as soon as any connector reports it. LMCache reports every request that has ended. So the pages went to other requests while we still wrote to them, and our own report then named a request that was gone.

**Fix.** Our connector takes requests that ended during its load out of the others' reports. The end of that load frees their pages.

**Test.** `test_only_the_end_of_our_load_frees_the_pages_of_a_request_that_ended_during_it`.

**Cost.** It remembers the ids of up to 4,096 such requests.
