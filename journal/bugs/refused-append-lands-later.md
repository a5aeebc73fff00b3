# An append that had been refused landed later

**How it showed.** An engine had no descriptor to spare while its socket was full. Its appends failed with `Unavailable`, and landed when it dropped an old view, over acknowledged ones.

**Found by.** The independent audit of the client.

**Cause.** Waiting for room in the socket takes a descriptor, and the lack of one broke the connection. A broken connection kept its unsent calls, and a later release flushed them.

**Fix.** Without a descriptor the socket is tried every 5 ms. A connection that breaks for any reason withdraws each call that it reports as undelivered.

**Test.** `a_call_that_was_refused_as_undelivered_is_never_sent` in `crates/client/tests/scripted`, and `test_calls_wait_for_a_full_socket_although_no_descriptor_is_left` in `python/tests/test_process.py`.

**Cost.** If a connection breaks in the middle of a call while its node lives, its later releases cannot be sent. Those pins end with the process.
