# A model that gets new versions for ever

**Problem.** A name must mean one content even after its deletion, since nodes answer from memory while etcd is away. Those names were all in the model's one record, which every edit sends twice.
A loop of publish, alias and delete therefore grew dearer with each step, and ended with `Full` at 4,000.

| bytes that etcd receives for a step, with two nodes | steps 0 to 100 | 500 to 600 | 5,500 to 6,000 |
|---|---|---|---|
| release 0.1.0 | 29,272 | 197,026 | ends at 4,000 |
| now | 14,770 | 14,954 | 15,062 |

**Design.** A deletion still enters the record. The next edit moves up to 64 deleted versions out of it, each to a key of its own, in the same transaction.
Whoever adds a name reads the record, then that name's key, and writes only if the record is unchanged. Keys change only with the record, so that is as atomic as before.

| option | why not |
|---|---|
| The deletion itself writes the key | The old records would need a migration of their own. This way they shrink by the usual path, in 63 edits at most |
| A key for every version, live ones too | Aliases and versions would no longer change under one comparison. Live versions are few in such a loop |
| Forget old names | A paused node or an engine's namespace could then know a name by other contents |
| Put the keys into backups as they are | Folded back into their model, they need no change of the format, and the check that a backup forgets nothing stays as it was |

Two more things grew with the history. Each listing and scrape read every upload, tombstones included; it now reads the models, and costs 1,318 bytes at step 500 and 1,358 at step 6,000.
And each node's watermark held the whole record. It now holds the short one, and looks up the keys of the names that have left it, so it still notices a store that has lost one of those.
Names that were archived earlier rest on the record's generation and on the signatures of writes.

**Left.** A backup reads all keys in one request of at most 256 MiB. By the records' sizes that is about a million deleted versions, which was not tried.

## Keeping the last N

The record now has the generation in which each version was saved. Names cannot tell: `9` sorts after `10`. A repeated publish does not make a version younger, or a late retry would push out the newest.
Versions from before this have no order, so none of them goes until N later ones exist.

| option | why not |
|---|---|
| A standing rule in the model's record, applied by some node | Any engine may publish and only administrators may delete. It would also need a loop that keeps asking who uses what |
| Record in etcd who uses a version | A write for each replica at each step, and records of dead nodes to clear |
| Refuse while a node is silent | One dead host would let old versions fill every disk. Its engines keep what they have loaded anyway |

So a prune is a call, and asks each member once, as the rollout before it did. Each deletion names the generation that it expects, so a version that gets an alias or is published again meanwhile is judged anew.
Lost versions do not count, or the last sound one could be deleted in their favour.

**Tests.** The stories in `training`, and a record of 4,000 deleted versions that takes 8,000 more in `saving::edit`.
