# Turns fell back during a planned handover, on starved processors (narrowed)

**How it showed.** `tensorkeel check --seconds=15 --seed=1 --rate=1500` ran in three loops beside compilers. Two of its first 40 runs failed at the same moment, at a load of 135 on 32 cores:
"a turn fell back although its shard could answer", once and seven times. No answer was wrong.

**What the records show.** Both came during a SIGTERM, when every group loses a member. The median call took 60 to 90 ms.
New tokens appeared in batches about 350 ms apart, and each turn fell back about 200 ms after its shard's token had been seen. So those shards had really been silent for a second, and the turns did what is promised.
The judge saw no cause, since no node had stood still for 200 ms and no read of etcd had taken 700 ms.

**A wrong first guess** was that nothing short of joint consensus would help, as for [a healthy shard that waits for etcd](healthy-shard-waits-for-etcd.md).

**Cause.** Sorted by owner, the tokens show a pattern in both records: each node issued *one*, and all its others up to 690 ms later.
A node seals its shards together, and has one swap in flight. The first shard to be staged went to etcd alone, so the rest stayed sealed for two calls, each of which also waits for a note on a disk.
The turns fell back at the end of the second.

| option | verdict |
|---|---|
| A staged handover waits for the node's others, until the next tick at most | Chosen. It halves the silence and the swaps. A handover whose sibling is stuck loses up to a fifth of a lease |
| Several swaps in flight | Up to 32 writes from each node, to a store that is slow already |
| Count silence from the shard's new token | Built later: see below |

**Result.** `stories/handovers.rs` stops one of five hosts while etcd answers 600 ms late. Before, turns fell back in 5 seeds of 5. Now they do in 0 of 10, and the slowest takes 608 ms.
The loop of real runs was not repeated. The checker's judge is unchanged.

**A control had rested on luck.** With the new timing, no random seed of `safeguards::replacing_a_chunk_under_its_old_link` broke its promise.
It now makes its race on purpose. Without the safeguard 18 of 60 seeds break the same promise, and with it none breaks any.

**A new token is progress.** On [a saturated guest](../ci-on-eight-cores.md#the-guests-check), turns still fell back just after their shard's token. A request's silence now counts from the first token that follows it.
Later ones do not count, so a shard that keeps changing hands is down after two seconds at most. The price is up to a second more before a fallback on a host that hears etcd and no peer.
A story stops one of five hosts, with links that are 100 ms late and etcd 300 ms. Before, 7 and 12 of 60 agents fell back in two seeds. Now none does in 20 seeds. The guest was not tried again.

**What stays.** One call that takes most of a second still makes turns fall back. So may two, if a tick falls between the confirmations of one batch.
The judge times only reads of etcd, so it sees no cause in a slow write or a slow note.
The [three simulated runs](emptied-record-waits-for-a-lost-hint.md) with the same verdict were not traced.

**By keys.** With ten copies on two busy cores, `what_two_hosts_have_just_put_is_found_from_a_third_while_shards_change_hands` missed in 7 of 17 runs. Every one of those answers was marked `shed`, which fits a shard that was silent for a second.
None called a key absent. So the test on real processes now asks again after `shed`, and a simulated story of the same name allows no such answer.
