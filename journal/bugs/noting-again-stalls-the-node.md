# Noting references again stalled the node

**How it showed.** A session of 300 chunks had 15,000 forks, and one drive of a host failed. Once its fragments were written anew, the host answered nothing for about a second, and lost its shards.

**Found by.** An independent tester of [the fix that caused it](replaced-label-drops-first-session.md).

**Cause.** The holder went through all of its references under a lock that the control thread needs.

**Fix.** It gives the lock to whoever waits for it after every 1,024 references, at the end of a session.

**Test.** `references_are_noted_again_in_steps_between_which_the_lock_is_free`.

**Cost.** None.
