# A fork was evicted although other hosts were empty (fixed in part)

**How it showed.** Three hosts of 64 MiB, with no disks and no fault. A session of 40 MiB is forked and then read. Another session appends 36 MiB on that host.
The parent moved, the append waited 4 s, and the fork was left with 28 of its 40 blocks. Without standbys that showed in 2 of 3 runs.
A parent did not move either if a fork had read its blocks last and was then freed.

**Found by.** A check of appends against the promise that idle sessions move rather than being evicted.

**Cause.** Migration knows a chunk by one session, its last user. Once that had moved or was freed, its name stayed on the chunks that others kept here.
Every round asked for the same session again, and none for the one that had to leave.

**Fix.** When a migration ends and its session is not at home here, `Sessions::reassign_chunks_of` gives its chunks to a session that is, and that lists them. The next round can move that one.
The chunks keep their place in the order of eviction. Chains are left out, since searches and puts use a chunk's last user. The simulator's driver does the same.

**Tests.** `a_fork_leaves_too_if_its_parents_move_has_freed_nothing` and `a_parent_leaves_although_a_freed_fork_has_used_its_blocks_last` fail without the fix.
With it, the first scene loses nothing in 3 of 3 runs without standbys, and with them its append takes about 0.2 s. `campaign --memory` passed 20,000 seeds, though its checker does not judge shared chunks.

**Cost.** After each migration the control thread looks at every copy, and at the shared chunks with which each begins. That was not measured.
More sessions move, and one that is given a shared prompt needs a target with room for that too.

## Still open

A target must have room for all that a session would free, even if it has those chunks already. So with two forks in that scene, the third of the three sessions finds no target and is evicted.
`known_issues/third-sharer-is-evicted.py` showed it in 3 of 3 runs. No fix was tried. A survey would have to say which chunks a peer has.
Sending forks after their parent unasked would bypass the checks that keep a session in place during its turn.

By reading, the fix also misses a session that alone lists its first chunk and has used that last, if another was the last user of its later ones.
