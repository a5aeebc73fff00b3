# Nodes followed an etcd that had voted a publish away

**How it showed.** A member of etcd came back with an old disk while the version's holders were paused. The other nodes denied the version, and acknowledged other contents under its name.

**Found by.** An independent tester (a model).

**Cause.** Only the publisher and the holders had seen the write.

**Fix.** All nodes pick the same panel of up to seven live members. It notes each change before that is acknowledged. Before a version is denied or saved, etcd must have what the panel has seen. A call waits for a majority, but goes on after a second without one, since a publish is promised with any two hosts. That leaves `etcd-rollback-without-witness`. Nothing keeps such a member from voting: its own disk cannot tell that it is old.

**Test.** `nodes_that_had_no_part_in_a_publish_do_not_follow_an_etcd_that_has_lost_it`.

**Cost.** A change takes up to seven more reads of etcd and notes, side by side. A missing version and a publish take one more round trip. Each waits 100 ms for a slow minority, and a second for a slow majority.
