# A restore ended the rollout of a version that had been published again

**How it showed.** A version was deleted before a backup, and then published again and rolled out. After the restore it was published once more, and no node loaded it.

**Found by.** An independent tester of the operator's tools.

**Cause.** A node [took the restored deletion](rollouts-were-dropped-silently.md) for one that came after its declaration.

**Fix.** A declaration names the upload as which its version was last opened. A deletion ends it only if etcd has a record of that upload.

**Test.** `a_rollout_outlasts_a_restore_that_brings_back_an_earlier_deletion_of_its_version`.

**Cost.** `declared.json` has a new field, which is optional and which earlier builds ignore.
If a lost version is published and deleted again before a node has opened it, that node's declaration stays. It takes no memory, and ends with a withdrawal.

## That fix guessed the order, and was replaced

Another tester found two cases. If the restore had lost the declared upload, a deletion while the node was down did not end its rollout. And a node that slept through a deletion and a second publish still named the first upload, so the old bug was back.
Without any restore, a node that was down for a deletion and a second publish also kept its rollout.

The question is only which came later, the deletion or the declaration, and the records could not say. A deletion before the backup and one after the restore leave the very same bytes.

| option | why not |
|---|---|
| Compare the tombstone's revision with the founding record's | An abandoned upload leaves the same tombstone, and a second restore erases the difference |
| A key of its own for each deletion | One more kind of record to back up, and to keep in step with the model's |

Now both have a *moment*: the cluster's era, and the generation of the model's record. A restore lowers the second and raises the first, so moments are in the order of real time, without a clock.
The model's record keeps each version's last deletion, also once it is published again. Every rollout renews its declarations' moments. A declaration ends exactly if the deletion is later.
That also replaced the rule that [a declaration voids a question under way](rollout-dropped-after-republish.md), whose test is unchanged.

**Test.** `a_deletion_ends_the_rollout_on_a_node_that_is_away_whatever_is_restored_and_published_meanwhile` and `a_rollout_that_is_made_again_outlasts_the_restore_of_a_deletion_that_its_node_slept_through`.
The first test above took a change of `declared.json` for the sign that the version had been opened again. It now waits until the version is in memory.

**Cost.** Two to five bytes for each version in the record of a model that has had a deletion. A deletion by release 0.1.0 counts as earlier than every declaration that has a moment, and one of that release gets its moment when it is first opened.
