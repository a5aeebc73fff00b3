# A free removes a put that another has run into

**Still open.** `known_issues/free-removes-an-overlapped-put.py` shows it.

**How it shows.** Keys 1 to 4 are put for a session on one host, and keys 0 to 2 for none on another. After the free only keys 1 and 2 are left. It costs a miss.

**Found by.** An independent tester of earlier fixes.

**Cause.** A put asks the directory only about the first key of each piece that it stores. It compares the later ones only with what its own host has, so the other chain is never detached.
