# A rolling restart missed forks that were made while the previous host was away

**How it showed.** While one host was stopped, 40 sessions were forked and their parents freed. It came back, the next was stopped, and 30 forks were missed. Two hosts showed the same.

**Found by.** An independent tester of the core.

**Cause.** The absent holder never got the forks' references. At its start it erased their fragments as the parents', and nothing waited for the repair.

**Fix.** Before a holder ends a reference of an earlier life, it asks the stripe's other members for which sessions they keep the chunk (`store::disk::referrers`). What it learns counts once the directory has confirmed it.
Writing such chunks anew, narrower, was not chosen: it would double every forked prompt while a host is away, and cannot help on two hosts.

**Test.** `a_host_that_was_away_keeps_its_fragments_for_the_forks_of_a_freed_parent`.

**Cost.** A new channel between nodes. A restarted node erases freed blocks up to 2 s later. A sibling that still has any of them walks all of its references, in slices.

**What is left.** If no sibling answers within 2 s, or the 16 references that each gives for a chunk are all of freed sessions, the fragment is erased and repair makes it again.
