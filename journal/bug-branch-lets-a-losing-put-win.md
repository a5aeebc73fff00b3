# A losing put's later blocks were served, if its host had the winner's first chunk from a branch

**How it showed.** One host put 80 blocks, which are two chunks. Another read four, branched, and then put the same 80 keys with other bytes. It got its own versions for the last 16, and served them from then on. There was no fault.

**Found by.** An independent tester of the core.

**Cause.** The rest of the call counted as a put of its own, at a key that has no link. Only the chain that had last used the resident chunk was searched for a rival, and that was the branch. Nothing was searched if either put was for a session.

**Fix.** If others have won all earlier keys of a call, it looks up the link of the call's first key. If that chain has a chunk that begins at the next key, that is its rival.

**Test.** `a_put_loses_all_its_keys_although_its_host_has_the_first_ones_from_a_branch`.

**Cost.** One lookup and one read of the directory, for a put that loses its first keys and has more.

**What is left.** If those get no answer in two seconds, or in a quarter of the call's time, the rest [counts as a put that begins there](../docs/semantics.md#which-version-is-kept), as before.
