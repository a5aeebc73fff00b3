# A cancelled free hit a later session

**How it showed.** A free was sent to a paused node and cancelled. Another host made the session anew. The node resumed and freed that one.

**Found by.** The independent audit of the client. Also the independent audit of the directory and sessions.

**Cause.** The node learned which incarnation to free only when it ran the call, and nothing but the call's deadline stopped it.

**Fix.** The engine takes both steps. It asks for the incarnation, and then frees exactly that. So what is freed existed before the call ended, whatever any clock says.

**Test.** `test_a_cancelled_free_spares_a_later_session` in `python/tests/test_late_calls.py`.

**Cost.** A free takes one more round trip on the local socket, and no more commits. The request has a new field.
