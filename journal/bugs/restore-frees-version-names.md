# A restore freed the names of later versions

**How it showed.** A version from after the backup was published again with other contents, while an engine still had the first.

**Found by.** An independent tester (a model).

**Cause.** Only etcd's record spent a name. A node dropped what its watermark knew when it joined a later generation.

**Fix.** Before it joins, it archives each such name with its manifest, as if the version had been deleted. The same contents can be published again. A name is still free until a node that knew it has started: `restore-frees-names-of-absent-nodes`. So is one that was deleted and archived after the backup.

**Test.** `a_name_that_a_restore_has_forgotten_takes_only_its_first_contents`.

**Cost.** After a restore, each node reads each model that it knew.
