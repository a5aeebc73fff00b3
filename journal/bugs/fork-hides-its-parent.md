# A fork hid the rest of its parent

**How it showed.** A fork and its parent both appended the same keys, and the parent more. A third host found only the fork's, for good.

**Found by.** The independent audit of the client saw it once, and that of chains and keys reproduced it.

**Cause.** A search followed only the deepest index entry, which was the fork's.

**Fix.** If that stops short of the query's end, the nodes of the earlier entries that it has looked up are asked too.

**Test.** `key_searches::a_fork_does_not_hide_the_rest_of_its_parent`.

**Cost.** One more round of questions, to at most eight nodes, for a search that ends in a fork on another host.
