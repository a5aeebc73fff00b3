# On starved processors, snug memory misses blocks

This is open.

**How it shows.** `check --memory snug --rate 300 --seed 18005` missed 5 of 26,760 owed hits in 400 s, on a dev build at a load of 250 to 450 on 32 cores. Those that were looked at came during moves of shards, and during a SIGTERM that took 16 s.

**Found by.** `tensorkeel check`.

**Cause.** This run was not traced. [Earlier ones](../shedding.md#with-disks-and-on-starved-processors) were: a reservation waits 4 s for sessions to move away, and then evicts.

**Fix.** That file has several, which made it rarer. None was tried since.

**Test.** `known_issues/snug-memory-misses-when-starved.py`, which is expected to fail on a starved machine.

**Cost.** None.

**Also without starvation, once.** In an independent check, sessions took four fifths of the remaining hosts' memory, and put blocks came on top. A drain then cost 43 misses. The longest append took 1.08 s as they began, which fits the wait of 1 s for room on another node. That cause is inferred, and it is not known whether any host had room.
It has [since been repeated](nearly-full-restart-misses.md).
