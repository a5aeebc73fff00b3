# A first attempt at fifteen bugs of the drives

**Found by.** Independent testers (models). Each bug that is still open has its script in `known_issues`.

These changes were made together. Fourteen scripts then passed once each, but the changes were not kept.

| bugs | what was tried |
|---|---|
| Cut blocks that stay | List a part whose copy is late without its stripe, so that the drives erase the chunk. Go on trying to copy it |
| A former cache directory | List the named directories in the data directory, and delete the node's file in any that is no longer named |
| Chunks that stay without parity | Count cutting anew as repair if a chunk has lost a fragment and has less parity than its group. Count a read-only drive as failed |
| What is never written again | A home asks the drives about sessions that are used or had a failed write, and writes what they surely lack |
| Transient hosts | Write once any group has holders, and follow the holders' budgets. At a stop of the cluster, holders outlast transient members |
| Two forms of each chunk | Erase the old form as soon as the new one is read back, and cut few chunks at a time on full drives |

**Why it was not kept.** The story `calm::neither_sound_writes…` sent 60,300 more bytes about fragments, where it allows 16,000. The cause was not found.
Two new stories on full drives kept only 93 of 100 and 128 of 154 sessions, and the upgrade still lost 84 of 1,344 blocks.

**Wrong guesses.** That the traffic came from asking about freshly written chunks. Skipping those barely changed it.
