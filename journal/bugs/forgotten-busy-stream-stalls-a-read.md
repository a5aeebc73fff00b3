# A stream that a firewall forgot while in use stalled a read

**How it showed.** With one busy connection dropped without a word, a read from a ready holder waited for 30 s.

**Found by.** Not recorded.

**Cause.** Only streams that had been idle for a second were probed. The link's pings vouched for the source meanwhile.

**Fix.** A read that has waited for half a second turns on TCP's keepalive. It fails with `ConnectionReset` once the peer's kernel has been
silent for 2.25 s and has ignored two probes or repeated packets. The fetch then goes on with another stream. The kernel of a slow or paused peer answers.
A helper probes its legs too. `TCP_USER_TIMEOUT` would be simpler, but it also ends a write to a peer that is only paused.

**Test.** `a_stream_that_is_forgotten_in_use_breaks_before_its_timeout`, and `a_callee_that_is_only_slow_is_waited_for`. A helper's probes have none.

**Cost.** Such a read still loses about 2.5 s. An outage of the network that long now breaks the streams that wait, except those of saves.
An idle relay sends a probe a second on each leg, and a helper hangs up on unacknowledged bytes after 2.5 s instead of 2 s.

**Writes** are probed in the same way, below the cipher, since sealed bytes cannot be offered to it twice. The tests are `a_write_to_a_forgotten_stream_breaks_before_its_timeout`
and `a_write_to_a_callee_that_only_does_not_read_waits_out_its_timeout`. Neither uses TLS or `sendfile`.
