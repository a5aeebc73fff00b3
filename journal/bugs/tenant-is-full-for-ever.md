# At a tenant's quota, calls that fit get `Full` for ever

**How it showed.** A turn that rewound a large session did not truncate first, and a long resolve by keys gave no prefix.

**Found by.** An independent tester (a model).

**Cause.** `Memory::limit_bytes` looked for the namespace's quota, and so never found a tenant's.

**Fix.** In part: it takes the tenant's whole quota.

**Test.** `a_resolve_beyond_a_tenants_quota_gives_the_prefix_that_fits` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** None.

**Wrong guesses.** That a share can always grow to the whole quota. It cannot while the tenant has idle blocks on another host, as an independent tester (a model) showed. That has [its own entry](tenant-on-two-hosts-is-full-for-ever.md).
