# A fork stayed without parity if one holder took its parent's fragment late

**How it showed.** One of four drives was some seconds behind. One host appended eight sessions, another forked them, and the parents were freed. After one host's death three to five forks were lost.

**Found by.** An independent tester of the disk tier.

**Cause.** A holder ignored references to chunks that it lacked. The forker tells it four times within 4.5 s. A fragment that landed later, or was swept between two of those, had only the parent's reference.

**Fix.** A holder remembers such references for 30 to 60 s, and adds them when a fragment is written (`store::disk::expected`).
Having the forker write the chunk, or start a round, was not chosen: either would load the drive that is behind, and neither can tell a late fragment from an evicted one.

**Test.** `a_fragment_that_is_written_late_is_kept_for_a_fork_that_was_made_meanwhile`.

**Cost.** A new field in `Locate`. Up to 65,536 references in each holder's memory.

**What is left.** A reference may be forgotten sooner once 32,768 others have followed it.
