# Pins multiply a tenants quota

**How it showed.** A tenant's pinned sessions can take its whole memory quota on each host.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/pins-multiply-a-tenants-quota.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
