# A move begins a lifetime again

**Still open.** `known_issues/move-restarts-a-lifetime.py` shows it.

**How it shows.** A session has a lifetime of 8 s, and its home is drained after 6 s. It is freed after 15 s.

**Found by.** An independent tester of the core.

**Cause.** The new home counts the move as a use, and is not told for how long the session has been idle.
