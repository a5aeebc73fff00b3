# An earlier release ran on records that it misread

**How it showed.** After going back to 0.1.0, drains left a delta's files behind, a model could not be changed, and the next upgrade refused a healthy etcd.

**Found by.** An independent tester (a model).

**Cause.** 0.1.0 ignores the tails of records. The one mark that it checks, the format in the founding record, was never raised.

**Fix.** The first node to join raises that format to 2, as do backups, and each node marks its data directory with `format-11`. Nodes of the earlier release would lose etcd then, so a new node first asks up to 32 members, and waits while one answers. A watermark whose model lacks the tail is no longer taken for another history.

**Test.** `an_upgrade_waits_for_the_earlier_release_to_stop_and_then_shuts_it_out`.

**Cost.** There is no going back. A join takes one more read, and the first after the upgrade up to a second.
