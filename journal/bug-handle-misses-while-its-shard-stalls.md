# A handle whose copy has gone misses while its shard stalls

This is open, and no fix was tried.

**How it shows.** A session has moved, and its former home has evicted the spare. While its shard cannot answer, the old handle there misses every block: 46 of 46, and none of 194 in other shards. The home has them all.

**Found by.** The outside check of the promises, profile `snug`, seed 16012. The independent tester who ran a later one traced it.

**Cause.** Without a copy, the node asks the directory for the list, and waits at most 1 s. Only [a turn that falls back](bug-fallback-believes-a-lagging-backup.md) asks the group's members.

**Left to try.** A turn can use a member's record because it compares each block with a key. A handle has no keys, and a record that is behind may list blocks that this very handle has replaced, which would be a wrong answer.
Only a record of a later epoch than the handle's could be used, and it must not become the node's copy.

**Test.** `known_issues/handle-misses-while-its-shard-stalls.py`, which is expected to fail.

**Cost.** None.
