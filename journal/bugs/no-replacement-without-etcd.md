# No host was replaced while etcd was down

**How it showed.** Only a new record gave a lost holder's place to another host. During an outage of etcd its chunks stayed without that parity, and with 3+1 a second loss cost them.

**Found by.** The author of [recorded groups](../drive-groups.md), as something that they gave up.

**Why a fix is safe.** Only erasure needs agreement: a node erases a fragment because another holder has it *in its place*, and never erases it there. Adding a fragment relies on nobody.

| option | |
|---|---|
| The holders agree on a new epoch among themselves | A second consensus, whose epochs etcd must later accept. Not built |
| A miss asks the next hosts on the ring | Every miss pays for it, and it is the search that groups removed. Not built |
| **An interim group on each node** | |

**Fix.** A node whose group has a holder that is gone, and to which etcd does not answer, plans for itself. The result has the record's epoch and layout, and still names all of its nodes.
The node repairs and writes by it, and erases nothing. Its answers to searches carry it, so a reader asks the stand-in too. The next record ends it. The stand-in then is a holder, or adds itself as a previous one.

A failed call to etcd is required. Otherwise a node that alone cannot hear a holder would make fragments that their stand-in keeps handing back.

**Test.** `without_etcd_a_lost_holder_is_replaced_and_a_reader_finds_the_new_one`.

**Limits.** It waits for all of `repair_after`, where a record needs a sixth. Nodes that see two losses in different orders may give one stand-in two fragments of a chunk. No layout changes, and no drain goes on.
A node that is cut off from both etcd and one living holder makes needless copies.
