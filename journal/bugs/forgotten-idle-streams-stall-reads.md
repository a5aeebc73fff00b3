# Streams that a firewall had forgotten stalled a read

**How it showed.** With idle connections dropped without a word, a read from a ready holder was `Unavailable` after 30 s.

**Found by.** The independent audit of security.

**Cause.** A pooled stream was used unchecked, and the link's pings vouched for the source.

**Fix.** A pooled stream that has been silent for over a second must answer a TCP keepalive probe within 240 ms. Otherwise the pooled
streams to that peer and service are closed, and a new one is made. Callers see no error. A stream that is forgotten while in use, or within
a second of that, is [another bug](forgotten-busy-stream-stalls-a-read.md). On a relay the probe reaches only the helper,
which hangs up after 3 s at most if the other leg is forgotten.

**Test.** `pooled_streams_that_a_firewall_has_forgotten_are_not_used`, and `an_idle_connection_answers_every_probe`.

**Cost.** The first use of an idle stream waits for a tick of the kernel (1 to 10 ms) and a round trip. If the peer's machine is gone, or
the probe or its answer is lost, it waits 240 ms, since a probe is not repeated.
