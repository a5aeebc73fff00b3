# Dead host lifts a tenants disk quota

**How it showed.** While a host is dead, a tenant can take its whole disk quota on each host.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/dead-host-lifts-a-tenants-disk-quota.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
