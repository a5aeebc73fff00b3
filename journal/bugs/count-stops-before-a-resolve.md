# `prefix_len` stopped where a resolve went on

**How it showed.** Where a session's first keys had also been put, `prefix_len` gave 3 and the `resolve` right after it 8. It happened 11 times in 6,700 random operations without faults.

**Found by.** An independent tester of the fixes to sessions on disk.

**Cause.** A first key that was looked up in vain is not looked up again for five seconds, unless the search has used a chain or a session. Only a search that fetches kept a record of those.

**Fix.** One that counts notes that it has met one (`has_counted`).

**Test.** `a_count_goes_as_far_as_a_resolve_although_its_first_key_has_just_been_looked_up_in_vain` in `cluster/session_keys.rs`.

**Cost.** Such a count looks up one more key, as a resolve does. Both may still be short for those five seconds, as [documented](../../docs/semantics.md).
