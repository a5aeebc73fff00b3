# `metadata` and `forget` ignored the settings file

**How it showed.** With `etcd_prefix` in the file that `TENSORKEEL_CONFIG` names, a backup succeeded with another cluster's catalog.

**Found by.** An independent tester (a model).

**Cause.** They never read that variable, and fell back on the default prefix.

**Fix.** They resolve their settings as a node does.

**Test.** `a_backup_is_of_the_cluster_that_the_settings_file_names`.

**Cost.** None.
