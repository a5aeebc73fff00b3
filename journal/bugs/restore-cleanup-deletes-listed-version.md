# The clean-up after a restore deleted a listed version

**Seen:** a version was backed up, deleted and published again. The restored catalog listed its first upload, which loaded from the files of the second. The runbook said to delete those.

**Found by.** The independent audit of saved weights.

**Cause:** a node repaired only placement groups for which it had a directory.

**Fix:** a node that has files of an upload without a record searches the catalog for saved placement groups with the same blobs, and takes them on. Verifying them links the files into their own directories.
Until the search is done, everything on its disk counts as unsettled. The runbook says to wait for two copies of every version before the clean-up.

**Tests:** `a_listed_version_is_repaired_from_the_files_of_an_upload_that_is_not`.

**Cost:** such a node reads the whole catalog once in each life, until those files are removed.
