# After two restores a version did not load, although another model had all its bytes

**How it showed.** The same files were published as `staging` and, after a backup, as `prod` on other hosts. That backup was restored, those hosts were drained and taken away, and a newer backup was restored. `prod` was listed and never loaded.

**Found by.** An independent tester of [the neighbouring fix](bug-drain-ignores-versions-that-a-restore-lost.md).

**Cause.** The drain lets go of unrecorded files that any saved version has. But only unrecorded files were ever offered to a version that lacks its own.

**Fix.** Once after its start, each node looks for saved versions with a manifest that it has. It takes on those placement groups of which no holder is a member.

**Test.** `a_version_whose_holders_are_gone_after_a_restore_is_repaired_from_a_model_with_its_files`.

**Cost.** One more reading of the catalog at each start of a node that has weights. After a restore, such a version may move to the nodes that start first.

**Left as it is.** If a lost version is published again and then deleted, its old files hold up a drain again. A deletion cannot tell for which model they were.
