# A host evicted idle sessions while others were empty

**How it showed.** With a quarter of a host's memory pinned by views, it evicted idle sessions although two other hosts had nothing. A host that had lately lost a sixteenth of its memory also evicted instead of compacting.

**Found by.** The independent audit of disks, drains and memory.

**Cause.** The search for sessions to move ended once it had seen a quarter of the memory, whether or not those sessions could move. A node that overflowed never compacted.

**Fix.** Only sessions that may move count towards that limit. A node that overflows still compacts while far more is free than is asked for.

**Tests.** `the_search_for_sessions_to_move_goes_on_past_those_that_are_pinned` and `a_node_that_overflows_compacts_if_much_is_free`.

**Cost.** A survey may scan more entries, within the same bound of 16,384.
