# A cancelled `expire` replaced a later pin

**How it showed.** A caller cancelled `expire` on a node that stalled, and pinned the session through another. The first node went on, and the session was freed.

**Found by.** An independent tester (a model).

**Cause.** The second step of the call named the incarnation, and not the retention that its first step had seen.

**Fix.** A record says at which position its retention was last set. The second step names that, and the shard refuses it after a later one. Only a caller that still waits tries again.

**Test.** `a_cancelled_retention_does_not_replace_a_later_one` in the stories.

**Cost.** 16 bytes in each record, a new stored field, and a change of the protocol. Rival calls for one session take another round.
