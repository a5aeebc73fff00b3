# An etcd that had gone backwards was accepted at a later start

**How it showed.** etcd came back from a snapshot made during a publish. The holders refused it and were started again. Other nodes joined meanwhile and lifted its revision.
The holders then joined, took the saved upload for an abandoned one, and deleted both copies.

**Cause.** A refusal lived only in its process, and rested only on the revision. Besides, a commit with over 100 holders sent mere comparisons, which a lagging member answers by itself: that could cause a false refusal.

**Fix.** A node writes its refusal into the store, and every transaction of every node checks for one. It goes with that history, so a restore clears it and the latest state never had it.
A refusal on the node's disk alone could not tell those two histories apart. The disk keeps it only if the write failed.
The watermark also has the latest record of each model that the node has read, and `Model::follows` must hold of the store's. That needs no low revision. Every transaction now has an operation, and so goes through a quorum.
A low revision is confirmed by an empty write before the store is refused. No test provokes the stale read that this guards against.

**Test.** In `crates/catalog/tests/etcd/regressions.rs`: `a_store_that_was_refused_once_is_refused_by_all_until_its_latest_state_is_back`,
`a_store_that_has_forgotten_a_version_is_refused_although_its_revision_has_caught_up` and `a_lagging_member_without_a_quorum_is_not_taken_for_a_store_that_went_backwards`.

**Cost.** Availability: one node's refusal stops all nodes' use of etcd until an operator acts. Format: a new key, and a longer `watermark` with a digest; the old one is still read. An fsync for each change of a model, on nodes that read it.
A loss of shard records alone still goes unnoticed if the revision catches up before any witness asks. So does a commit that no node's disk had noted, which takes a tenth of a second.
