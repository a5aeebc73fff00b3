# A lifetime does not end while its home is silent

**Still open. No safe fix exists.** `known_issues/lifetime-outlasts-a-silent-home.py` shows it.

**How it shows.** A session with a lifetime of 3 s is served from disk 12 s after its home was killed. It goes only once that has restarted or is forgotten.

**Found by.** Not recorded.

**Cause.** Only the home knows when it last used a session. A local resolve and a view send no message.

**Why nothing can cure it.** Take two runs. In one the home dies. In the other a firewall cuts it off at the same moment, and its engine holds a view for an hour.
Every other node and etcd see the same in both: silence, or resets, which a firewall sends as a dead host does. So whatever they do in the first run, they do in the second.
To free the session, or to answer that it is missing, keeps the lifetime in the first. In the second it throws away a session that is in use, which is lost data.

| considered | why not |
|---|---|
| The home renews a lease on the session, and stops serving it when that lapses | Local copies must serve without the others. A view cannot be taken back, and counts as use |
| A refused connection counts as death | A firewall that resets gives the same |
| A home that loses its link to etcd counts as dead | Its engines go on regardless |
| Other hosts miss the session meanwhile, without a free | An engine truncates what it misses, which loses the same blocks |

Keeping the session costs only space, which eviction can take back. `tensorkeel forget` supplies the missing proof.
