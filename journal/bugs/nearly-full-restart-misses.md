# A rolling restart costs misses on nearly full hosts (open)

**How it shows.** Sessions take 102 to 114 of the 128 MiB that four of five hosts have. During a rolling restart, up to 66 turns miss blocks, in some runs. No byte is wrong, and starved processors are not needed.
In one run of the check of the promises, misses went on for 20 s after a real shortage, at under four fifths.

**Found by.** Two independent checks of the promises.

**Cause.** A throwaway patch logged each survey and each eviction of an only copy, in four runs on a busy machine. There are two kinds of loss.

- **The first of each run was a real shortage.** Its reservation had waited a second, and all three peers had offered nothing. Where they were counted, acknowledged blocks then took 112 to 119 MiB, and the appends of up to 116 agents came on top. The size that the script prints at its end is not the peak.
- **Most later ones did not wait.** After a loss, a host evicts at once for 10 s unless a peer has a tenth of its memory free, and each loss renews that. So it lasts into the next restart. Peers often had 2 to 3 MiB for sessions of 2, and the host itself 2 MiB, in holes too small for a block of 512 KiB.

**No fix was tried.** Those 10 s could end once a survey finds a host with much room. That would spare some of the second kind, and none of the first.

**Test.** `known_issues/nearly-full-restart-misses.py`.

**Cost.** Those blocks are computed again.
