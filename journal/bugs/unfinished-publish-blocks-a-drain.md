# After a restore, an unfinished publish held up a drain

**How it showed.** A publish was cut off, and the catalog was then backed up and restored. A drain of its holders failed and named the upload, until an operator removed the files by hand. Nothing was lost.

**Found by.** An independent tester of the promises, and later a fault test with random restores.

**Cause.** A backup leaves open uploads out, and [a drain waited for all files without a record](drain-releases-promoted-version.md).
Such a publish may have been acknowledged just after the backup, and a node cannot tell. Two rules that *released* such files each lost a saved version.

**Fix.** Nothing is released, and nothing needs to be told apart. A drain *moves* files without a record, as it does saved ones: two other hosts give receipts for them under the same upload's name, and then they are deleted here.
Whichever backup is restored later, the new holders treat them as the old ones would have. So this also ends the wait for versions that were published after the backup.

There is no record whose transaction could order two nodes that give up their copies at once. So the node locks its files, and then asks both hosts whether they [keep theirs](last-holder-exits-cleanly.md). Of two that rely on each other, one finds the other's lock.
A node also searches the catalog again when more such files have arrived, since a listed version may need their bytes.

| other options | why not |
|---|---|
| Back up open uploads, and restore them as open or as deleted | One that was acknowledged a moment after the backup would be deleted from both disks |
| Restore them as "in doubt" | It names these files, but not those of later publishes, and a drain would still have to keep them |
| Have the commit leave a mark on the holders' disks | A holder that missed the mark would release a saved version |

**Test.** In `runbook::unlisted`: `a_publish_that_had_not_ended_by_the_backup_holds_up_no_drain`, `a_version_that_a_restore_has_lost_is_counted_and_outlasts_the_drains_of_its_holders`,
`a_drain_does_not_rely_on_a_restored_version_that_a_newer_backup_has_deleted` and `a_version_that_a_restore_has_lost_outlasts_its_holders_leaving_by_sigterm`.
They replace two tests which demanded that such a drain never ends. The new ones demand what that was for: the drained hosts are taken away, the newer backup is restored, and the version loads.

**Cost.** The files stay in the cluster until an operator removes them, as before. A node does not know who else has them, so a drain or a SIGTERM may add a copy. All nodes rank the takers alike, so further ones mostly find it there.
Nobody repairs them after a crash.

**An independent test** had both holders of unrecorded files leave at once and lose their disks: by two drains, by two SIGTERMs, and by one of each. After the newer backup was restored, the version loaded in 3 of 3 runs.
