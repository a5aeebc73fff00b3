# Reads by keys evict a tenants puts

**How it showed.** A tenant within its quota loses put blocks when it reads them on other hosts.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/reads-by-keys-evict-a-tenants-puts.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
