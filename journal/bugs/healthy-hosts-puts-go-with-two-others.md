# Healthy hosts puts go with two others

**How it showed.** When two hosts crash, a healthy third loses some of its own puts.

**Found by.** An independent tester (a model).

**Cause.** A lost shard leaves out the chains of its last backup. That came with the fix for `dead-hosts-keys-cannot-be-put-again`.

**Fix.** None yet.

**Test.** `known_issues/healthy-hosts-puts-go-with-two-others.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
