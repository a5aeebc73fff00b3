# A cut-off node served dropped blocks as confirmed

**How it showed.** 20 s after a namespace's drop, a node that had heard nobody served its put blocks without the mark `stale`. The drop had succeeded without a word about that node.

**Found by** the independent audit of admitted faults.

**Cause.** A local hit by key asks nobody, and a drop gives up on a silent member.

**Fix.** A node that has found all others silent marks its hits `stale`. A drop names the members that have not answered, and expired ones if etcd answers.

**Test.** The story `tenants::a_host_that_is_cut_off_marks_what_it_serves_after_a_drop`. The judge of fallbacks now accepts that mark, but only where faults may have hidden all other keepers of shards.

**Cost.** The answer to a drop has changed, and it waits up to 250 ms for etcd.

**What is left.** The node goes on serving, as promise 5 requires, and engines use stale blocks. Nodes that are cut off together hear each other, and mark nothing: `hosts_that_are_cut_off_together_mark_what_they_serve_after_a_drop` is expected to fail.

**Wrong guesses.** None.
