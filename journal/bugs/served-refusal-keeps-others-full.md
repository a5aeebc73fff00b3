# Served refusal keeps others full

**How it showed.** A tenant's append gets `Full` for a minute after another host's refused call was served.

**Found by.** An independent tester (a model).

**Cause.** The script's first lines have it. It probably came with the [new rule for quotas](standbys-evict-a-tenants-sessions.md); the earlier build was not run.

**Fix.** None yet.

**Test.** `known_issues/served-refusal-keeps-others-full.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
