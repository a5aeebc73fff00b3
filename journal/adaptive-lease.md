# A lease that follows the stalls

**Problem.** With a fixed lease of 300 ms, starved owners were deposed although they were alive. Their shards went to their neighbours on the ring, which were then deposed in turn.
One run issued 6,022 tokens, and 7 with a lease of 3 s ([the bug](bugs/harbor-by-keys-stops-in-set-up.md)). A lease of 3 s for everybody would make every silent death cost 3 s.

**Options.**

| | why not |
|---|---|
| Beats from a thread of their own | That thread starves too, and it would keep a wedged owner in office |
| Double the lease when a deposed owner proves alive | It learns only from takeovers, which are the damage. A pause of 20 s also proves nothing: no lease would have outlasted it |
| A term for each peer | A starved machine shows through any peer, and in the node's own late ticks. One term learns from all of them at once |
| One term for each node, from the silences that have ended | Chosen |

**The rule** (`protocol::directory::patience`). The term is at least three times any recent silence that ended, be it an owner's, a backup's or the node's own. It is at most ten leases, and longer silences are ignored.
It grows by at most a factor of two in one lease, so that a single pause leaves the next failover under the second after which turns fall back. It halves after 32 leases in which half would have done.
The same term decides when an owner replaces a backup, when it stops answering, and when a handover is tried afresh. The waits of recovery keep the configured lease, because the documents state them.

**The rate of takeovers.** A backup waits two more leases for each whole share of shards that it has beyond its own, and at most four. The other backup then comes first. A refused connection still acts at once.

**Each change by itself.** Twelve simulated nodes stall for up to 900 ms about once a second, for two minutes (`starvation.rs` in the simulator's tests). Shards taken over, on three seeds:

| | first minute | second minute |
|---|---|---|
| neither | 613, 756, 612 | 729, 752, 560 |
| only the limit on the rate | 407, 640, 436 | 523, 732, 350 |
| only the stretched term | 4, 4, 0 | 0, 0, 0 |
| both | 4, 4, 0 | 0, 0, 0 |

So the limit alone saves a quarter. It is kept for stalls beyond ten leases, and for a run of real pauses, where it keeps shards from gathering on one host.

**A mistake.** The first version counted the gap between any two grants. A node that stages a shard grants itself one, so it took the time between two handovers for a stall, and doubled its term in a calm cluster.
The test of the limit showed it, by passing without the limit. Now a gap counts only for an owner that was expected to call.

**Cost.** A host that dies silently within 40 s after lasting starvation is replaced after up to 3 s instead of 0.3 s. Turns fall back after one second of that.
