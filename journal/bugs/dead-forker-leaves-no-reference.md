# A fork whose host was killed just after it went with its parent

**How it showed.** One host appended a small parent. Another forked it and was killed at once. The fork went on elsewhere, and lost all of its blocks when the parent was freed much later.

**Found by.** An independent tester of the core.

**Cause.** Only the forking process told the holders of the fork's references. If the parent had not been written by then, nobody ever did.

**Fix.** The owner of a shard tells the holders what each fork or chain has inherited whose home has ended or has lost its shards (`store::disk::orphans`). It repeats that for 33 s for chunks that are not whole.
A later home tells them too: see [the hole that a dead writer left](dead-writer-leaves-a-hole.md).

**Test.** `a_fork_whose_home_is_killed_at_once_outlasts_its_parent_without_being_opened`.

**Cost.** A search in the background for each such fork, after each death and after a start of the whole cluster. Owners walk their sessions three to six more times after a change of members or shards.
A reference that a full disk had evicted comes back, if another session has kept the fragment.

**What is left.** A parent that is freed and swept in the seconds before the owner's pass still takes the fork along, like any append whose host is killed before it is on disk.
