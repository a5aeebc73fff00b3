# A fork is evicted although other hosts are empty

**How it shows.** Three hosts of 64 MiB, with no disks and no fault. A session of 40 MiB is forked and then read. Another session appends 36 MiB on that host.
The parent moves, the append waits 4 s, and the fork is left with 28 of its 40 blocks. A standby can hide that. A parent does not move either if a fork has read its blocks last and was then freed.

**Found by.** An independent tester of appends.

**Cause.** Migration knows a chunk by one session, its last user. Once that has moved or was freed, its name stays on the chunks that others keep here.
Every round asks for the same session again, and none for the one that has to leave. A target must also have room for all that a session would free, even if it has those chunks already.

**A fix was made, and undone.** After a migration, that session's chunks were counted for another that lists them. That cured one fork, though not two.
Another tester then gave one prompt 1,500 forks. Each round moved one fork for the whole prompt and freed only its tail, so the sessions that would have freed memory got no turn.
About 450 forks lost blocks in 4 of 4 runs, where none had before. A real fix must move all that share a chunk together, or none.

**Fix.** Once a session has left, or turns out to be gone, the node looks in its copies for the idle sessions that list the chunks which count for it. They follow it to the same target, within the same migration.
The target has those chunks by then, so each brings only its own. Together they may bring no more than they free, and more than 256 all stay, which leaves the 1,500 forks as they were.

Planning every round from the copies was the alternative. It would walk all of a node's lists in each round, and `Residency` would have to know sessions.

**Tests.** `crates/simcluster/tests/stories/room.rs`, with the 1,500 forks.

**Cost.** A migration looks at the first chunk of each session on its node. A prompt with more than 256 forks on one host still does not move.
