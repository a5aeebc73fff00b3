# A restarted home hid its sessions' keys

**How it showed.** A session was on the drives and its home had restarted. It was read by name, but not found by its keys until somebody opened it. After a stop of the whole cluster that went for every session.

**Found by.** The developer who made [sessions on disk findable](session-on-disk-is-not-found-by-keys.md), as a limit of that fix.

**Cause.** Only a node with a copy indexed a session, and a node's next life has no copies.

**Fix.** The owner of a shard indexes each named session in it that begins on disk and whose home is proved dead (`prefixes::orphans`). It takes the list of chunks from the record, and tells the directory nothing.
Such a match is only a lead, as any other on disk is: the session's shard confirms it, and the searcher compares every key. So it can show neither a freed session nor a wrong block.

**A sibling.** A lookup names four nodes, and the others index further keys of their sessions. On disk they knew only a chunk's first key, and stopped there. They now read the chunk's manifest.

**Not chosen.** The home's next life could take its sessions back. That is a logged write for each, and does nothing for a home that was forgotten.

**Tests.** In `cluster/disks/by_keys.rs`: `a_session_on_disk_is_found_by_its_keys_after_its_home_has_restarted_until_it_is_freed`, and for the sibling `a_restarted_home_s_sessions_are_found_although_a_lookup_of_their_first_key_names_too_few_nodes`.

**Cost.** An owner keeps a second list of each such session's chunks, and its index entries. It walks its shards twice after members or its shards change, and every 15 s while it has such sessions.

**Limits.** Such a session is missed for a moment after its shard changes hands. If a manifest that its index entries need cannot be read, that is tried again within 15 s.
