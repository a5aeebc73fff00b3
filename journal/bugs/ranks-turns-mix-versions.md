# The ranks of one turn get two versions of a block

- **How it showed:** rank 0 began a turn and found the prompt by its key. Another host stored the prompt in the session. Rank 1 then began the same turn, and got that host's bytes.
- **Found by:** an independent tester (a model).
- **Cause:** `Opens::join` opens anew for the later rank, and `ranks/agreement.rs` binds no view of a handle.
- **Fix:** none has been tried. The bug is open.
- **Test:** `known_issues/ranks-turns-mix-versions.py`, expected to fail.
