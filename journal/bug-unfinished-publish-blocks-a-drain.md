# After a restore, an unfinished publish holds up a drain (open)

**How it shows.** A publish is cut off, and the catalog is then backed up and restored. A drain of its holders fails, and names the upload. Nothing is lost.

**Found by.** An independent tester of the promises.

**Cause.** A backup leaves open uploads out, and [a drain waits for all files without a record](bug-drain-releases-promoted-version.md).

**Why it stays.** Such a publish may have been acknowledged just after the backup, and a node cannot tell. Two rules that released such files each lost a saved version, which is worse.

**Test.** `known_issues/unfinished-publish-blocks-a-drain.py`.

**Cost.** The operator must remove the files, as the runbook says.
