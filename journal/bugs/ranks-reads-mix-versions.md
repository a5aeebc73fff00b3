# Ranks that make the same reads get two versions of a block

- **How it showed:** a block was appended between two ranks' first reads, and replaced between their second ones. Those gave two versions.
- **Found by:** an independent tester (a model).
- **Cause:** `Agreement::read` counts a read only for the positions then listed, and a `Miss` not at all. So one rank's first read is paired with the other's second.
- **Fix:** none has been tried. The bug is open.
- **Test:** `known_issues/ranks-reads-mix-versions.py`, expected to fail.
