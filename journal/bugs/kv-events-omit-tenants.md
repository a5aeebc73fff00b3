# KV events omit tenants (open)

**How it shows.** KV events say nothing of a tenant's blocks, so a router that follows them does not know where those are.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** Events need each block's tokens, and those of a request with a salt are not stored.

**Test.** `known_issues/kv-events-omit-tenants.py`, which is expected to fail. Its control names no tenant.
