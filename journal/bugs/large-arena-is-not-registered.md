# A large arena was not registered

**How it showed.** A stand-in with the driver's reported limits, 512 GiB in a call or 2 GiB under Linux 6.11 to 6.13, registered nothing of 610 GB and of 300 GB.

**Found by.** A review against reports of other projects.

**Cause.** One call registered the whole arena.

**Fix.** [Parts](../registering-the-arena.md), with copies cut at their ends. Both arenas are now registered whole.

**Tests.** In `engines/tests/test_dma.py`, an arena that is too large for one call is read directly. Some of its blocks lie in two parts, and the stand-in refuses a copy that does.
