# One tenant's request stops SGLang's storing

**How it showed.** In SGLang's buffer mode, one request with a tenant ended all storing until a restart.

**Found by.** It was an admitted fault, which an independent tester (a model) then showed.

**Cause.** That mode makes its writes in another place, where the adapter had no hook. A write without a known salt may be a tenant's, so it was left out.

**Fix.** In part: such a write gets the salt of its node of the tree too. Requests with media have a derived salt, and decode offload has no node, so both are still left out.

**Test.** `test_in_buffer_mode_a_tenants_pages_are_its_own_and_others_are_still_stored`. `known_issues/sglang-stops-storing-for-everybody.py` shows the rest, with stand-ins.

**Cost.** None.

**Wrong guesses.** None.
