# Revocations were lost where folders cannot be locked

**How it showed.** Commands that ran at once all succeeded, and some certificates were not on the list.

**Found by.** An independent tester (a model).

**Cause.** The command went on without its lock.

**Fix.** It fails, and revokes nothing.

**Test.** `nothing_is_revoked_without_the_lock`.

**Cost.** An authority on such a file system must be moved before it can revoke.
