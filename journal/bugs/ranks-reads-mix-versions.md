# Ranks that make the same reads get two versions of a block

- **How it showed:** a block was appended between two ranks' first reads, and replaced between their second ones. Those gave two versions.
- **Found by:** an independent tester (a model).
- **Cause:** `Agreement::read` counts a read only for the positions then listed, and a `Miss` not at all. So one rank's first read is paired with the other's second.
- **Fix:** every read counts for every position of the session, also one that fails. A new position begins with the session's count.
  No rule without counts will do: but for rank 0's first read, these are the calls of two ranks in step, of which the second should hit.
- **Test:** `a_read_counts_whether_or_not_the_session_lists_the_block` in `crates/simcluster/tests/stories/rank_versions.rs`.
- **Cost:** one more table entry for each session that ranks read.
