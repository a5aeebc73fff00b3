# Tenants escape a namespace's quota

**How it showed.** A tenant held 16 MiB in a namespace with a quota of 4.

**Found by.** Its author, by reading.

**Cause.** A block counted against one quota: its tenant's, or else its namespace's.

**Fix.** It counts against both, in memory and on the drives.
**No bug.** `cache.sessions()` and `watch` show only a cache's own tenant, as docs/tenants.md says, and a tenant's cache shows that tenant's. They give the names and keys that the cache's calls can use. Two tenants may have sessions of one name, so freeing a listed name would otherwise free another session. A router would count on keys that its request cannot read. `client.sessions()`, `tensorkeel sessions -n` and a drop cover all tenants.

**Test.** `a_namespaces_quota_binds_its_tenants_together` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** Tenants evict each other at a namespace's quota, so one that was set for blocks without a tenant may need raising.
