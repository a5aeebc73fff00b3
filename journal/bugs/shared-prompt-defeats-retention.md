# A conversation outlasts its retention while others share its prompt

This is open: `known_issues/shared-prompt-defeats-retention.py` shows it and gives its cause. `put-is-no-use-for-retention` has the same one.

**Found by.** An independent tester (a model).

**Failed attempt.** The commit "Let a tenant's retention go by the blocks that are used" noted how far each hit by keys reached, and had the directory cut a session behind that. Both scripts passed.
It was taken back, since an independent tester (a model) showed six new bugs on real processes, the first worse than the old one:

1. Blocks that were appended at position 128 after such a cut were read at 64. Moves and forks failed. `ExpireAfter` did not set the session's length.
2. The handle did not count the cut blocks as missed, and its appends raised `ValueError`. A cut needs to supersede the handle, as a truncate by another does.
3. One conversation that changed hosts added 230 MiB to a node in 1,500 turns, since its uses grew with the square of its puts.
4. A new retention of 90 s deleted a prompt that was used 5 s before. Uses by keys were noted only under a retention.
5. SIGTERM of the host that used a prompt forgot those uses.
6. Other hosts' hits kept a session beyond its own lifetime.

It also left put blocks whose chunk's first blocks were in use.
