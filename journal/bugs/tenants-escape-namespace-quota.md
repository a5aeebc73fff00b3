# Tenants escape a namespace's quota

**How it showed.** A tenant held 16 MiB in a namespace with a quota of 4.

**Found by.** Its author, by reading.

**Cause.** A block counted against one quota: its tenant's, or else its namespace's.

**Fix.** It counts against both, in memory and on the drives. `cache.sessions()` and `watch` still show a cache's own sessions, which are those that its calls can name. `tensorkeel sessions -n` and a drop cover all tenants.

**Test.** `a_namespaces_quota_binds_its_tenants_together` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Tenants evict each other at a namespace's quota, so one that was set for blocks without a tenant may need raising.
