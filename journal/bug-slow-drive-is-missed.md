# Blocks on a slow drive are missed (open)

**How it shows.** Four blocks of 1 MiB are only on a drive of 1 MB/s. A read with a timeout of 30 s and no fetch limit misses them after about 3 s.
`docs/semantics.md` allows a miss only if the holders have died, are silent or have evicted the bytes.

**Found by.** Not recorded.

**Cause.** `ReadPlan::tick` gives a holder up once a turn's pull has taken 2 s, and the time that its bytes need at 10 MB/s at most. It then leaves that holder alone for 3 s.
It does so on purpose, since recomputing is quicker, and whether or not another holder could stand in.

**Not tried.** That limit is also what ends a read from a hung drive, or from drives that are overrun. A fix has to tell those from a slow one, and pulls report no progress.

**Test.** `known_issues/slow-drive-is-missed.py`.
