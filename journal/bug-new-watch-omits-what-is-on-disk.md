# A new watch omits the keys that are only on disk

**How it showed.** A watch that began after a session had left memory listed none of its keys. An earlier watch listed them on disk.

**Found by.** The independent tester who checked the promises.

**Cause.** A node has a chunk's keys only while the chunk is in memory. A watch remembers those that it has seen.

**Fix.** None yet, and none was tried. The node would have to read the manifest of every chunk that is only on disk for each new follower. A router that has restarted lacks those hints until the sessions are used again. No answer about blocks is wrong.

**Test.** `known_issues/new-watch-omits-what-is-on-disk.py`, which is expected to fail.

**Cost.** None.
