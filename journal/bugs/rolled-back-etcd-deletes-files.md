# An etcd that had gone backwards was accepted at a later start

**How it showed.** etcd came back from a snapshot made during a publish. The holders refused it and were started again. Other nodes joined meanwhile and lifted its revision.
The holders then joined, took the saved upload for an abandoned one, and deleted both copies.

**Found by.** The independent audit of saved weights.

**Cause.** A refusal lived only in its process, and rested only on the revision. Besides, a commit with over 100 holders sent mere comparisons, which a lagging member answers by itself: that could cause a false refusal.

**Fix.** A node writes its refusal into the store, and every transaction of every node checks for one. It goes with that history, so a restore clears it and the latest state never had it.
A refusal on the node's disk alone could not tell those two histories apart. The disk keeps it only if the write failed.
The watermark also has the latest record of each model that the node has read, and `Model::follows` must hold of the store's. That needs no low revision. Every transaction now has an operation, and so goes through a quorum.
A low revision is confirmed by an empty write before the store is refused. At first a write that got no answer counted as a confirmation, so a stale read and an outage together stopped the cluster. Now it does not.
Every transaction also demands that the last shard record that its node has seen written is no older than it was. A publish, an alias change or a delete waits up to a second for its node's watermark to be on disk before it is acknowledged.

**Test.** In `crates/catalog/tests/etcd/regressions.rs`: `a_store_that_was_refused_once_is_refused_by_all_until_its_latest_state_is_back`,
`a_store_that_has_forgotten_a_version_is_refused_although_its_revision_has_caught_up` and `a_lagging_member_without_a_quorum_is_not_taken_for_a_store_that_went_backwards`.
In `doubts.rs` beside it: `a_stale_read_is_no_reason_to_refuse_unless_a_write_confirms_it`, `a_refusal_that_could_not_be_written_is_kept_on_disk_until_it_is`
and `a_store_that_has_forgotten_a_token_is_refused_although_its_revision_has_caught_up`. Also `a_change_of_a_model_is_noted_on_its_node_s_disk_before_it_is_acknowledged`.

**Cost.** Availability: one node's refusal stops all nodes' use of etcd until an operator acts. Format: a new key, and a longer `watermark` with a digest; the old one is still read. An fsync for each change of a model, on nodes that read it.
Two fsyncs before each acknowledgement.

**Later.** A loss of shard records alone could still go unnoticed, and so could one whose witnesses were killed within 5 s. [Signatures](rollback-without-a-witness.md) have replaced the check of the last shard record.
The refusal on disk caused [a bug of its own](late-refusal-spoils-the-latest-etcd.md).
