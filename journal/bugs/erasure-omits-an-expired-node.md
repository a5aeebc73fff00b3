# An erasure did not name an expired node

**How it showed.** `tenants erase` named nobody, while a host that had been cut off for longer than `expire_after` went on serving the tenant.

**Found by** an independent tester (a model).

**Cause.** An erasure asked only members, and an expiry left no trace.

**Fix.** An expiry leaves a record until that node joins or is forgotten, and backups keep it. An erasure names those nodes, and those that have not been back since a restore.

**Test.** The story `turnover::an_erasure_names_an_expired_host_until_that_returns_or_is_forgotten`.

**Cost.** One small record in etcd for each name that has expired, which no node watches.

**Wrong guesses.** None.
