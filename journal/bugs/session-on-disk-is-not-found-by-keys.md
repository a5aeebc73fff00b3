# A session on disk was not found by its keys

**How it showed.** A session had been evicted to the drives, and its home was up. It was read by name, but `resolve(keys)` found none of it.

**Found by.** The independent audit of chains and keys.

**Cause.** A node indexed and compared only the keys of resident chunks.

**Fix.** A copy lists each chunk's first key, which is enough for its index entries, and to say how far it may match. A node proposes up to three such sessions besides those in memory.
The searcher compares the other keys as the chunks arrive, or for `prefix_len` from their manifests.

**Test.** `a_session_that_is_only_on_disk_is_found_by_its_keys` in `cluster/disks/by_keys.rs`.

**Cost.** A change of the protocol. A search may read a chunk from each of three sessions of which it uses little or nothing, and it looks at each chunk of the sessions that begin with its first key.

**What it left.** [A restarted home hid its sessions](restarted-home-hides-session-keys.md), and [sessions on disk hid each other](sessions-on-disk-hide-each-other.md).
