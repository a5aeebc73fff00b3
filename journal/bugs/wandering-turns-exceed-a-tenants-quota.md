# Wandering turns exceed a tenants quota

**How it showed.** Turns on random hosts keep a tenant at up to three times its memory quota.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/wandering-turns-exceed-a-tenants-quota.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
