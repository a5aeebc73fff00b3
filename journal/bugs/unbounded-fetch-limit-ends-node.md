# An endless fetch limit ended the node

**How it showed.** Two reads overlapped on a node with room for one, and the second had `FetchLimit(max=math.inf)`. The node aborted.

**Found by.** The independent audit of the client. Also the independent audit of security.

**Cause.** `Holdings::admit` added what the fetch is worth to an instant, and bounded the sum only afterwards.

**Fix.** It bounds the duration by the time that the call has left, and then adds it.

**Test.** `test_a_turn_with_an_endless_fetch_limit_waits_behind_another` in `python/tests/test_late_calls.py`.

**Cost.** None.
