# Reads by keys evict a tenant's puts

**How it showed.** A tenant within its quota lost blocks for good, merely by reading them by their keys on other hosts.

**Found by.** An independent tester (a model).

**Cause.** A spare that had been read three times was kept, and counted, like an only copy. Also, a fetch evicted only copies for the slack of an eviction, or for a share that had yet to grow.

**Fix.** To a tenant's quota a popular spare is a spare, and goes before all that the node answers for. The slack takes no other block if spares cover the excess. A fetch for an engine may use all that other nodes do not answer for.

**Test.** `reads_by_keys_on_other_hosts_cost_a_tenant_within_its_quota_nothing` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** A tenant at its quota fetches a popular prompt again and again.
