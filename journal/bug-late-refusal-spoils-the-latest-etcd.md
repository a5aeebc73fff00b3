# A late refusal spoilt etcd's latest state

**How it showed.** A node refused an old etcd, but could not write that into it. etcd's latest state came back, the node wrote its refusal there, and all nodes refused it until a restore.

**Cause.** A refusal that was kept on disk was written at the next start, into whichever store the node found.
Besides, a start that ended in a refusal saved the refused store's revision in the watermark. If that was the higher one, the latest state then seemed to have gone backwards.

**Fix.** The node writes its refusal only into a store that it finds lacking: by the usual checks, or because no record is as new as the newest that it has read.
Any other store it refuses alone. A start that fails leaves the watermark's revisions and models as they were.

**Test.** `a_refusal_that_could_not_be_written_does_not_spoil_the_latest_state` in `crates/catalog/tests/etcd/doubts.rs`.

**Cost.** Format: one more number in `watermark`; older ones are still read. If an old store has caught up, has been written to, and lacks no model or shard record that the node can check, only that node refuses it. Before, its next start stopped the others too.

**Still open.** The node itself refuses the latest state until its `watermark` is deleted: `known_issues/late-refusal-spoils-the-latest-etcd.py`.
Accepting it would take proof of the store's history, and an old store can repeat a record at the same revision.
By reading, the latest state can still be spoilt in two ways. The newest record that the node has read is deleted, as by forgetting a host, and nothing is written after it.
Or a running node meets an old store whose revision has passed the latest state's, and saves that revision.
