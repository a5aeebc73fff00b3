# An engine in a time namespace had other deadlines than its node

**How it showed.** With its clock behind, each of its calls had "expired before the node could start it". With its clock ahead, a free that had timed out freed a later session.

**Found by.** The independent audit of the client.

**Cause.** A deadline is an absolute time of `CLOCK_MONOTONIC`, which a time namespace shifts.

**Fix.** Both sides take the offset in `/proc/self/timens_offsets` out. A free [no longer depends on its deadline](cancelled-free-hits-later-session.md) either.
Without `/proc`, [the offset is measured](time-namespace-without-proc.md).

**Test.** `test_an_engine_with_another_monotonic_clock_keeps_its_deadlines` in `python/tests/test_late_calls.py`. It is skipped where no time namespace can be made.

**Cost.** Three small reads for each connection.
