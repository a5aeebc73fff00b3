# A turn's append was refused, and landed

**How it showed.** The session's shard fell silent, and `turn.append` raised `Full`. When the shard was back, the session listed the blocks.

**Found by.** The independent audit of known defects and the checkers' excuses.

**Cause.** The append was given up but stayed open, and the error of the put that followed was passed on as it was.

**Fix.** In the call that gives an append up, each retryable error becomes `Unconfirmed`.

**Test.** `a_refused_put_does_not_deny_the_append_that_was_given_up` in `crates/client/tests/scripted`.

**Cost.** None.
