# Each departed host delayed a load by half a second

**How it showed.** Four hosts ran, and 60 had been drained and switched off, but not forgotten. Of 12 loads of 1 KiB, four failed at a timeout of 10 s, and three more took over 6 s.

**Found by.** A fault test in which hosts leave for good.

**Cause.** A load looks for its tracker among all members, in an order that the version fixes, and gives each silent one 0.5 s. It does so for the manifest, and again for the shards.

**Fix.** Only owners of shards that are neither draining nor stopping are ranked, and the loading node comes last if it is none of them. Takeovers already keep that set alive, and every node derives the same one from the records.

| other options | why not |
|---|---|
| Leave out members that are marked as draining or stopping | A host that crashed has no mark |
| Leave out those that seem dead | A node that has just joined has seen nobody die, and new hosts are the ones that load |
| Ask many trackers at once | Each that answers would begin a broadcast chain of its own |

**Test.** `hosts_that_have_left_in_any_way_and_are_not_forgotten_delay_no_load`, in the simulator: a third each drained, stopped and switched off.

**Cost.** The tracker can change when a host gets its first shard. Its replicas then meet at the better one, as they do after a join. While etcd is down, an owner that dies still costs its half second.
