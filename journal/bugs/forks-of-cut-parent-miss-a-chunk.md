# Forks of a truncated parent miss a chunk by keys (open)

**How it shows.** Four hosts forked a prompt after 10 blocks, and five after 150. Once the parent was truncated, a search for its first 40 keys found 10.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** A search that ends within an earlier chunk [is led to the first four hosts](rewound-parent-hides-its-fork.md) of that chunk's first key.

**Test.** `known_issues/forks-of-cut-parent-miss-a-chunk.py`, which is expected to fail. While the parent is whole, all 40 are found. No fix was tried.
