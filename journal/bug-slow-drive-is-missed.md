# Blocks on a slow drive are missed (open)

**How it shows.** Four blocks of 1 MiB are only on a drive of 1 MB/s. A read with a timeout of 30 s and no fetch limit misses them after about 3 s.
`docs/semantics.md` allows a miss only if the holders have died, are silent or have evicted the bytes.

**Found by.** Not recorded.

**Cause.** `ReadPlan::tick` gives a holder up once a turn's pull has taken 2 s, and the time that its bytes need at 10 MB/s at most. It then leaves that holder alone for 3 s.
It does so on purpose, since recomputing is quicker, and whether or not another holder could stand in.

**Not tried.** That limit is also what ends a read from a hung drive, or from drives that are overrun. A fix has to tell those from a slow one, and pulls report no progress.
Two fixes were weighed and not built:

- Each fragment that arrives could restart its holder's time. That would pass the script and not fix the bug: the pulls of a longer session share the drive, so that none ends a fragment within 2 s.
- The holder could say whether its drive is making progress. An overrun drive is, so its misses would become calls that fail with `Unavailable` at their timeout.
  A read would have to end in a miss just before its caller's deadline, and only one with a fetch limit knows that deadline.

**Test.** `known_issues/slow-drive-is-missed.py`.
