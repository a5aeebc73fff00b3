# Two tests of speculation passed only on processors with AMX

**How it showed.** `test_each_turn_on_another_host_is_what_vllm_alone_gives` failed for both linear models on another machine. The engine that ended was the one without our connector.

**Found by.** CI.

**Cause.** Without AMX, vLLM's linear attention takes another path, which rolls its state as if every draft were of full length. A shorter draft raises.
Behind that, the model with a head for further tokens gave one token throughout there, among the three that the test allowed. The test rightly refuses that as proving nothing. Other rounding is the probable cause.

**Fix.** `engines/install` mends those two lines of vLLM, for every engine of the tests alike. That case now chooses among all tokens, which is more sensitive to a wrong state. It never required accepted drafts.

**Test.** The same, with all its assertions.

**Cost.** The tests' vLLM differs from the released one in that path. A user without AMX meets vLLM's own crash, with or without us.

**Wrong guesses.** That a dependency had changed. All are pinned.
