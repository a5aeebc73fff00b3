# The last parity is not repaired (open)

**How it shows.** Six hosts fill their drives with 3+2, and change to 4+2, for which there is no room. One loses its drive. Long afterwards two others lose theirs, which both layouts outlast, and recent sessions are missed.

**Found by.** Its author, by reading, as what [another fix](more-parity-evicts-whole-chunks.md) leaves.

**Cause.** Fragments do not record their parity, so `Target::parity_due` takes what is left for a whole 3+1. Cutting that anew is a move, which full drives refuse.

**Test.** `known_issues/last-parity-is-not-repaired.py`, which is expected to fail. Its control keeps 3+2.
