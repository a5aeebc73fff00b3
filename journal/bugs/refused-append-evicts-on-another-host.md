# A refused append evicts on another host

**How it showed.** While one host refused an append that was larger than the quota, each small append on another evicted a session.

**Found by.** An independent tester (a model).

**Cause.** The refusal counted as demand without a bound, which left other nodes only what they held.

**Fix.** A call that is larger than the whole quota is no demand. A node can also grow into what nobody holds, whatever others want (`shares::of_memory`, with an exhaustive test of two nodes).

**Test.** `a_refused_append_evicts_nothing_on_another_host` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Nodes that grow at once can each take the same room, until their next reports.
