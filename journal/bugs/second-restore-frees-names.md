# A second restore freed the names of later versions

**How it showed.** After the same backup was restored again, a version from after it took other contents.

**Found by.** An independent tester (a model).

**Cause.** The first restore moved such names from the watermarks to etcd's archive, and the second deleted that.

**Fix.** A restore keeps the names in the archive that it replaces. They are still lost if etcd is, or if that restore is interrupted: `second-loss-of-etcd-frees-names`.

**Test.** `a_name_that_a_restore_has_forgotten_takes_only_its_first_contents`.

**Cost.** A restore reads the archive.
