# A fork was freed while the host with its inheritance was away

**The problem.** An owner does not wait for the drives of a host that fell silent before a record was made, since that host can have been given nothing for it. That is true of a record's own chunks only.
A fork may be younger than the silence and list chunks that are older. Found by reading: the property test had an exception for exactly this.

The story: the parent's chunks are on one host's drive and in another's memory. The first host goes down. The second forks the parent, frees it, and restarts. Within 25 minutes the fork was freed,
so the first host came back with ten sound blocks that nothing listed. It happened with and without blocks of the fork's own.

| option | verdict |
|---|---|
| Excuse nobody for an inherited chunk | A silent host cannot say that the prompt is in use. So every fork of a living prompt would stay while any host is down |
| Hand the parent's stamp down to the fork | One more stored field, and a prompt is older than most silences anyway |
| Excuse a host only for inherited chunks that the others can restore | Chosen. Those others say whether another record uses them |

It costs two more searches for each fork that is about to be freed, and only while a host is excused. A fork whose inheritance is gone from all living drives now stays listed until that host is back or forgotten, as older records do.

**Tests.** The two stories `a_fork_waits_for_…` in `stories/idle.rs` fail without the fix. The property test has lost its exception. The story of endless forks beside a dead host shows that the directory stays bounded.
