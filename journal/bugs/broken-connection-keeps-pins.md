# A refused send left views pinned

**How it showed.** One send failed with `ENOBUFS` amid a call. The client reconnected, and its later releases never reached the node.

**Found by.** An independent tester (a model).

**Cause.** The client gave the connection up, with half a frame sent. Pins can be released only on the connection that has them.

**Fix.** After `ENOBUFS` or `ENOMEM` the send is tried again every 5 ms, and the connection stays. One that is given up amid a frame for another reason, such as an answer that cannot be decoded, still keeps its pins until its last view ends.

**Test.** `a_send_that_finds_the_kernel_short_of_memory_is_repeated` in `crates/client/tests/scripted`.

**Cost.** None.
