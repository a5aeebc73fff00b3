# Quota sheds the only copy

**How it showed.** After a crash, a tenant's quota evicts standbys that are only copies before duplicates.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/quota-sheds-the-only-copy.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
