# Without read-only registration, every load was pageable

**How it showed.** A stand-in that answers as a B300 is reported to, with 801 to the read-only flag, left all loads to the driver's own staging.

**Found by.** A review against reports of other projects.

**Cause.** The flag is optional in CUDA, and there was no second way.

**Fix.** [A ring of pinned buffers](../registering-the-arena.md), which six threads fill.

**Tests.** In `engines/tests/test_dma.py`, with such a driver every byte of a load comes from pinned buffers.
The first reproducer passed only if the driver accepted some registration, which here means a writable mapping of the arena. That is ruled out, so this test replaces it, and the stand-in counts such a mapping as a fault.
