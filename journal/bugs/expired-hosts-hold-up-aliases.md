# Expired hosts hold up aliases

**How it showed.** After most of an alias's witnesses have expired, its moves are `Unconfirmed` until those are forgotten.

**Found by.** An independent tester (a model).

**Cause.** Expired hosts keep their seats, since they may only be cut off.

**Fix.** None yet.

**Test.** `known_issues/expired-hosts-hold-up-aliases.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
