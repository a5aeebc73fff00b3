# After an upgrade, the picker undid moves

**How it showed.** A session had been in two namespaces, of which engines served only the newer. After its move, 0 of 20 turns went to the new home. It cost only time.

**Found by.** An independent tester of the clients.

**Cause.** The picker takes the homes in all namespaces alike, and among them the place of the last turn. The old namespace still named that.

**Fix.** It remembers each session's homes, and prefers one that was not among them.

**Test.** `a_turn_follows_a_move_although_a_namespace_that_nobody_serves_still_names_the_former_home`.

**Cost.** 20 bytes more for each session that it remembers. If the unused session is the one that moves, as in a drain, the next turn follows it and fetches its context.

**Limits.** A picker that has restarted knows no earlier homes, and goes by load among them.
