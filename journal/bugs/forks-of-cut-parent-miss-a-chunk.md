# Forks of a truncated parent miss a chunk by keys (open)

**How it shows.** Four hosts forked a prompt after 10 blocks, and five after 150. Once the parent was truncated, a search for its first 40 keys found 10.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A search that ends within an earlier chunk [is led to the first four hosts](rewound-parent-hides-its-fork.md) of that chunk's first key.

**Narrowed.** With [one index](../sparse-index.md), a search tries the first fork and the latest two. Another fork that alone has the chunk is still missed, as the manual says.

**Test.** The story `what_the_later_of_many_forks_have_inherited_is_found_after_their_parent_is_cut`.
