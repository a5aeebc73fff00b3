# A backup replaced a symbolic link

**How it showed.** The backup's name was a link to a file off the cluster. The command succeeded, the link became a local file, and the other never changed again.

**Found by.** An independent tester of the operator's tools.

**Cause.** The draft was renamed over the link.

**Fix.** The link is followed first, also if its file does not exist yet.

**Test.** `a_backup_to_a_link_goes_where_that_leads`.

**Cost.** The lock and the draft lie beside that file, so its directory must be writable.
