# One tenant's request stops SGLang's storing

**How it showed.** In SGLang's buffer mode, one request with a tenant ends all storing until a restart.

**Found by.** It was an admitted fault, which an independent tester (a model) then showed.

**Cause.** The script's first lines have it.

**Fix.** None yet.

**Test.** `known_issues/sglang-stops-storing-for-everybody.py` is expected to fail.
