# A fork's inherited blocks are not found by keys once its parent is truncated (open)

**How it shows.** Sessions on five hosts share a prompt. One is forked to a sixth host, and then truncated to the prompt. A search finds one of the ten blocks that the fork has inherited. Reading the fork by name gives them all.

**Found by.** An independent tester of the core, in 1 of 159 random searches on eight hosts.

**Cause.** A fork is indexed only at its first key and at its first own key. The first is crowded, and a search asks for a whole crowd only at the key where it has stopped. The documents except a parent that is freed, but not one that is cut.

**No fix was tried.** A search could also ask the crowd of a key that it has passed. Every new conversation with a popular prompt would then ask up to 64 hosts in vain.

**Test.** `known_issues/rewound-parent-hides-its-fork.py`.

**Cost.** Those blocks are computed again.
