# A drain or a pause evicts a tenant within its disk quota

**How it showed.** With 60 MiB under a quota of 62, a plain drain lost sessions on drives that were a fifth full. So did a host's return from a pause (`pause-evicts-a-tenant-within-its-quota`).

**Found by.** An independent tester (a model).

**Cause.** A fragment that was being moved, or had been made again, counted twice. Every share shrank at once.

**Fix.** Only fragments in their places count, by a sample of 256 on each node. An excess is evicted once six answers have shown it.

**Test.** `fragments_that_a_drain_moves_count_once_against_a_disk_quota` and `fragments_that_were_made_again_during_a_pause_count_once_against_a_disk_quota` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** A tenant is over its disk quota for six seconds longer, and by any fragments that cannot be moved to their places.
