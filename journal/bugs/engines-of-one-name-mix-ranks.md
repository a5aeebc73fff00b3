# Two engines of one name stored a block that neither wrote

**How it showed.** Rank 0 of one engine and rank 1 of another put the same key.

**Found by.** An independent tester (a model).

**Cause.** The name was all by which a node told engines apart.

**Fix.** Each rank tells the node its process when it makes its cache. `ranks::namesakes` refuses a write across processes while each of them has a double.

**Test.** `test_two_engines_of_one_name_store_nothing_together` in `python/tests/test_ranks.py`.

**Cost.** One message for each cache. An engine that has each rank in several processes must say `replicated`, as the adapters do.

**Left.** Halves of two engines look like one engine, and two in one process like one that has connected twice: `half-engines-of-one-name-mix-ranks`. After a restart, the node knows only the ranks that have called since.

**Why the node cannot close that.** Take one engine whose two ranks are started by one parent, connect, and put a key: `test_ranks_in_separate_processes_write_together_only_under_a_name` requires that to work.
Now call the two processes halves of two engines. No message, credential, parent or time differs, and a part's bytes are opaque. Only something that ranks have from their own engine tells the two apart, and that is what the name is.
Waiting for doubles to appear does not help, since the other halves need never connect.
