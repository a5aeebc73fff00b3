# `tensorkeel bandwidth --listen` was an open proxy

**How it showed.** A stranger named any address as its own, and asked to be relayed to itself. So it read a secured node's API, which is served only to localhost.

**Cause.** The command started a whole transport, without certificates.

**Fix.** Its listener accepts only streams, and refuses links and relays.

**Test.** `a_listener_for_streams_only_connects_nowhere_for_a_caller`. The command itself needs an RDMA device, so `make test` does not run it.

**Cost.** None.
