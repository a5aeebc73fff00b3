# The tables of index entries doubled by chance, and never shrank

**How it showed.** `the_heap_follows_the_chunks_and_freed_sessions_leave_nothing_in_it` failed once. In 4 of 12 runs of its workload the heap ended 10 to 70 KB higher than in the others.

**Found by.** The project's own tests. Who ran them is not recorded.

**Cause.** Removals leave tombstones in a hash table. Depending on its random seed, they can make it double although it never has more entries. The largest such table lists the sessions that have index entries.

**Fix.** That table and the one of first keys shrink once they are an eighth full.

**Test.** The same one, which shows it only now and then.

**Cost.** A rehash whenever the number of a node's sessions has fallen that far.
