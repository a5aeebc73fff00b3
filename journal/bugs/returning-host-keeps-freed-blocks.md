# A returning host keeps freed blocks while any shard is down (open)

**How it shows.** A holder was killed, a session was freed, and the holder started again while another shard was down. The session's bytes were still in its file after 126 s.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** After a start, a holder erases nothing until it has heard every shard, since [a label names only the first lister](../marks.md#the-design). `docs/promises.md` says that it erases when it is back.

**Test.** `known_issues/returning-host-keeps-freed-blocks.py`, which is expected to fail. It waits 40 s. With no shard down, the bytes are gone after 7 s.

**Why it is open.** These were weighed by reading, and none was built. The holder cannot tell a freed chunk from one that a fork in the silent shard lists, since its marks do not outlast it.

| considered | why not |
|---|---|
| Wait only 30 s, as a running holder does | After a stop of the whole cluster, every fork of a freed parent in a late shard would lose its blocks |
| Erase what the group's other holders no longer have | It needs answers from more of them than there is parity, and the hosts that keep the shard down may be among them |
| Keep on the drives which shards list each chunk | It changes the format, and misses forks that were made while the holder was away. The other holders have those, so only a fragment of parity would go. This is left to try |
