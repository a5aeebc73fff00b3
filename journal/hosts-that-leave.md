# Hosts that leave for good

**Problem.** Only an operator's `forget` removed a member. Estuary loses seven hosts a day and lends 144 each night, so in a week the departed would be as many as the living.
They lengthen every scan of the members, and sessions that died with them are never freed, since silence counts as "may have a copy".

## What expiry means

About twenty places ask whether a process is proved dead, and a missing record is that proof. For a shard, a wrong answer means two owners.

| option | why not |
|---|---|
| An etcd lease for each member | etcd revokes healthy leases when its own members pause, and idle etcd would get a request from every host |
| A third state, "expired", that proves nothing | It needs a tombstone, which is the growth that was to end. Without one, a node that starts later cannot tell it from a forget |
| **Delete the record, but only where the proof can do no harm** | Chosen |

Two comparisons in etcd make it harmless. The deletion fails if any record of the map or any placement group has changed since they were read and found not to name the member.
And a swap fails if its writer has no record. So no shard is ever owned by an expired process, and a shard begins again only once its *owner* is proved dead.

I first wanted the swap to compare the backups too. But a successor repeats its swap until some configuration is issued, so one that had staged with a backup which then expired would have been stuck.
An expired backup is only a dead one, which its owner replaces.

Peers also refuse the expired life's connections. Otherwise a host that had got back to its peers, but not to etcd, would append to sessions whose home everybody takes for dead.

Smaller choices:

- **Former holders of a drive group do not count,** only its holders. A group lists a dead former holder until that is no member, so nobody would ever have expired.
- **Three hosts always stay.** On two, an owner may go on without a backup. Silence must not switch that on.
- **A drained member stays.** A drain is promised to outlast restarts, and a repair takes longer than an hour. The price is that whoever drains a host for good must still forget it.
- **The silence is counted by its watcher, in ten questions.** A time in the record would need clocks that agree. The mark of silence was no help either, since small clusters have none.
- **A process that finds itself removed executes itself anew.** Dropping its state in place would be a second, rarely used way to start.
  It keeps its fragments: the directory's marks erase what was freed meanwhile, and the rest may be the last copy.

## Transient hosts

Every rule already had an exception for a host that drains. A transient host is one that drains its shards and files for ever, and goes on serving.
So it took two predicates on the member, and no new mechanism. It does not count as staying when the others stop, or they would drain into hosts that can take no shard instead of saving the directory.

## The number of saved copies

| where the figure lives | why not |
|---|---|
| In each node's settings | During a change, a holder that wants two deletes the copy that one which wants three has just made |
| In the founding record | It could never be changed |
| In the operators' rules | It needs a command, and is no setting |
| **In each member's record, and the largest counts** | Chosen. All agree, and a mistake errs towards more copies |

A plain change of the constant would have been worse than two copies in one case: with three wanted and only two hosts up, a repair found no three hosts and made no second copy. It now gives each host one.

## Signatures

Each process that writes leaves a key, and a node demands the latest one that it has seen. The oldest are now deleted, and `history/pruned` says up to which revision.
That record is part of the history, so an etcd that has gone back has an earlier one, and cannot excuse a key that it has lost.

No bounded record can vouch for every past moment. What is given up: the old etcd must run for two hours and 1,024 starts of nodes before its only witness asks.
That witness then still compares revisions and models.

Fewer keys to draw from was the simpler way. With 4,096, a fleet of 1,152 that restarts on an old etcd overwrites the witness's key one time in four.

## What still grows

In memory, each node keeps about 100 bytes for each departed name until it restarts.

## Receipts

Each shard kept a receipt for every name that had written to it. Its owner now logs a command that drops one, an hour after the host has left and the last record has stopped naming it (`idle::departures`).
While a record names it, the receipt is how a node that starts later learns of the death.

| option | why not |
|---|---|
| Drop it at once | An expired process may still run, and repeat a write to a new owner that has not heard of the expiry |
| One floor, below which all lives are dead | A single old member holds it down |
| Refuse writers that the owner does not know as members | A host that joins just before an outage of etcd could not write |

Only the chosen one was built. It assumes that no owner's list of members is an hour behind that of an earlier owner, while the removed process still repeats a write.
Even then it repeats only a cancellation, once the call's deadline has passed. An append would be refused besides, since no record has that process as its home.
