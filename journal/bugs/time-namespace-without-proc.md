# An engine in a time namespace without `/proc` could make no call

**How it showed.** With its clock behind, each call had "expired before the node could start it".

**Found by.** An independent tester (a model).

**Cause.** The client learnt its clock's offset only from `/proc/self/timens_offsets`.

**Fix.** The welcome carries the node's clock. The client uses the offset from `/proc` only if that bears it out, and otherwise the one that it has measured. That also covers a node without `/proc`.

**Test.** `test_an_engine_with_another_monotonic_clock_needs_no_proc`, which failed before.

**Cost.** A measured offset ends the node's deadlines early, by the time that the welcome took to be read.

**Wrong guesses.** None.
