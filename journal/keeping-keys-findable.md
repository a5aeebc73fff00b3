# Keeping keys findable

`tensorkeel check --memory roomy` missed about one owed hit in 20,000, all by key. Its judge also excused every lone key near any change of owner, which hid more.
There were four causes. Each has a test in `tests/cluster/hints.rs` or `disks` that fails on 9c8cec1.

## A lookup that met a handover

A third host missed keys that two others had just put. The same bytes and the race were a coincidence: that is just where the check asks at once after a put.
An owner that had sealed its shard gave no answer to a lookup, so the asker went to a backup. A backup may not have applied the latest link, and its "absent" was believed.
A shard is sealed for a change of backups too, which happens seconds after a fault has ended and changes no owner. That would explain the run that showed no cause, whose record was not kept.

With shards moving, the miss came within seconds. Now an answer says whether it is an unsealed owner's. If not, the asker commits a read in that shard, which follows it to its next owner, and asks again.
It waits 250 ms at most, and then uses what the sealed owner said. Without handovers, 183,842 races with rewinds and standbys had no miss.

## Hints in a handover

| | a lone key is missed | cost |
|---|---|---|
| the old owner and the homes tell the new one afterwards (9c8cec1) | for 0.4 s and more | |
| the new owner refers askers to the old one (on paper) | if the old one is drained and stopped, or the shard moves on | a second question |
| hints in the shard's state (on paper) | never | three times 19 B a block, where 10 are left in the budget |
| **the next owner copies them first, and gets later ones too** | only after a failure | a round trip for each 4,096 hints before a planned handover |

The judge's excuse is gone. A draining node now sends its own and forwarded hints at once, since it may be stopped before their 0.4 s are over.

## Inherited chunks

A chain announced only its own chunks. If the first chain of a rewound conversation lost its shard or its holders, nothing led to the chunks that the second had inherited.

| | |
|---|---|
| announce all that is inherited (on paper) | a prompt's keys are sent again for each conversation, and the few places of a key may all be of chains that have ended |
| keep the first chain alive and its heirs' hosts as its holders (on paper) | a commit for each ancestor at each move, and no help when its shard is lost |
| **announce an inherited chunk when no copy here has announced it** | a count for each chunk. In the usual case the first chain has a copy here, and nothing is sent |

A key may then have hints to several chains, so it keeps its first and its two latest. With one, the heir's end would lose the key although the first chain lives.
After a loss every holder says its chunks again. Only homes did, so a chain whose home had died kept no hints with it.

## Keys that are only on disk

No node has those keys in memory. A home could keep 8 B for each, but loses them when it dies or the chain moves. So the owner of a chain's shard reads the manifests from the drives, a page for each chunk.
It does so only when a shard was taken without its hints, at no more than 2,500 chunks a second. A host with a million chunks on disk therefore needs at least seven minutes. That has not been measured.

## Chains that vanished from full disks

On [separate machines](disks-on-separate-machines.md), 23 of 512 chains went while the disks were 84 to 96% full, some of them just after a read. No way was found in which a chain is freed while one of its own chunks can be read, and a test with a lost host shows none.
But a disk took only opens and appends for uses, and a chain is read without either. So those that were only read were the first to be evicted. A read from another host now counts.
Repeated reads from one host still do not. That this was the cause in that run is inferred.

## The check afterwards

All with `--memory roomy --rate 500` on a busy machine, and without the excuse.

| seed | flags | run time | faults | owed hits | missed |
|---|---|---|---|---|---|
| 18013 | | 245 s | 110 | 16,846 | 0 |
| 18016 | | 405 s | 170 | 29,792 | 0 |
| 18022 | `--disks large --secure` | 363 s | 136 | 25,142 | 0 |
| 18040 | | 604 s | 258 | 43,809 | 0 |

## Wrong guesses

- Same bytes were suspected because both misses had them: two chunks with one id in an arena, or two creations of one chain. Neither does harm.
- Two of the new tests passed on the old code. A node that has just started says all of its hints again, and that overtook the batch that the test meant to lose.
