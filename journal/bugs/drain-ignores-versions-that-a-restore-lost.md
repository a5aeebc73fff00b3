# A drain ignored the versions that a restore had lost

**How it showed.** An older backup was restored by mistake. Both holders of a later version were then "Drained, and safe to stop", and were taken away. With the newer backup the version was listed, and could not be loaded.

**Found by.** An independent tester of the operator's tools.

**Cause.** A drain counted only the files of uploads that etcd lists as saved.

**Fix.** It also counts those of which etcd has no record, and says what to do. They count [until they are removed](drain-releases-promoted-version.md).

A drain has since learnt to [move them](unfinished-publish-blocks-a-drain.md), which names the tests.

## The status left them out

`saved_shards` counted only versions that the catalog has, so the last holder of another showed the zero that means "take it away".
A first try to count them was undone: a drain named the upload only when nothing else was left, and so no longer did.

Now the tally counts them and remembers one such upload, and the drain names that whenever it has no other obstacle. They are not counted as unsettled, since the alert would fire after every restore, and no repair would end it.

**Test.** `a_version_that_a_restore_has_lost_is_counted_and_outlasts_the_drains_of_its_holders`. Another test of restores waited for the old count, as a sign that the node had read its records. It now waits for the new one.
