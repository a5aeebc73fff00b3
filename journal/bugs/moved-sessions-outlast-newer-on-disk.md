# Moved sessions outlast newer on disk

**How it showed.** Old sessions that a policy moves are written again, and push a tenant's newer ones off the drives.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/moved-sessions-outlast-newer-on-disk.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
