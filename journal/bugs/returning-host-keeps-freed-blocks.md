# A returning host keeps freed blocks while any shard is down (open)

**How it shows.** A holder was killed, a session was freed, and the holder started again while another shard was down. The session's bytes were still in its file after 126 s.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** After a start, a holder erases nothing until it has heard every shard, since [a label names only the first lister](../marks.md#the-design). `docs/promises.md` says that it erases when it is back.

**Test.** `known_issues/returning-host-keeps-freed-blocks.py`, which is expected to fail. It waits 40 s. With no shard down, the bytes are gone after 7 s. No fix was tried.
