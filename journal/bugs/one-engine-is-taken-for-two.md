# One engine is taken for two

**How it showed.** After its two processes had exchanged ranks on their old clients, all its writes were `Unavailable`.

**Found by.** An independent tester (a model).

**Cause.** The check for two engines of one name never forgets a process's former rank.

**Fix.** None yet.

**Test.** `known_issues/one-engine-is-taken-for-two.py` is expected to fail.
