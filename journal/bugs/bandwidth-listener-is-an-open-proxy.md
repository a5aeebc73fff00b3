# `tensorkeel bandwidth --listen` was an open proxy

**How it showed.** A stranger named any address as its own, and asked to be relayed to itself. So it read a secured node's API, which is served only to localhost.

**Found by.** The independent audit of security.

**Cause.** The command started a whole transport, without certificates.

**Fix.** Its listener accepts only streams, and refuses links and relays.

**Test.** `a_listener_for_streams_only_connects_nowhere_for_a_caller`. That does not run the command, so `the_listener_of_bandwidth_relays_nothing` does, with a stand-in for libibverbs.
The script that first showed the bug greets with protocol 8. A copy that greets with 9 passes, and the second test takes the same steps.

**Cost.** None.
