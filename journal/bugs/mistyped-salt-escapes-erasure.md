# `Tenant:acme` silently named no tenant

**How it showed.** Such a request's blocks were stored where no erasure, quota or retention reaches.

**Found by.** Its author, by reading.

**Cause.** Only the exact prefix counted as an attempt to name a tenant.

**Fix.** With capitals or spaces it counts as malformed: the request neither loads nor stores, and the engine logs that.

**Test.** `test_a_salt_that_fails_to_name_a_tenant_is_not_taken_for_none`.

**Cost.** Such salts are not cached. A bare `acme` cannot be told from any other salt.
