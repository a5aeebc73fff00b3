# Living without a clock

**The problem.** A node ran with its clock an hour ahead, was killed and forgotten, and rejoined with the right time. Its incarnation came from the clock, so it
went backwards. Peers refused it, while `/readyz` and `doctor` said that it was well. Once they had restarted they talked to it again, but the shards' receipts
still named its earlier life. They dropped its requests with the verdict `Cancelled`, and `free` took any verdict but `Superseded` for success: 40 of 40 frees were
acknowledged and did nothing. It was found on separate machines. The simulator could not find it, because its store counted lives in a table that a forget left alone.

## Incarnations

| option | why not |
|---|---|
| A tombstone for each forgotten name | It grows for ever, and names that an earlier release forgot have none |
| One counter for the cluster | A thousand nodes that start at once would race for one key |
| A counter on the node's disk | The disk may be empty or old |
| etcd's revision when the record was read | Chosen. Every join is a write, so the next one reads a higher revision. It needs no new key |

An incarnation is 2^52, plus 2^38 for each restore, plus the revision. The first term is above the microseconds of earlier releases, so their catalogs work as they
are. The sum stays below 2^53, because the live page reads it as a float. The simulator's store now calls the same function.

## Restores

A restore took its generation from the clock too. That covered two things that the backup cannot know.

- *Shards that lost their groups since, and so raised their own generations.* A restore now leaps to the next *era* of 2^18 generations, and begins in its first half.
  So a shard may be lost 131,072 times between restores, and a cluster restored 16,383 times.
- *An earlier restore from the same backup, whose store was lost as well.* Nothing in the backup or the empty store can tell. The command notes each generation beside
  the backup. If that note is gone, both restores land in one era, at random places, and any disk that ran in the first refuses the second and names the flag that mends it.
  If those disks are gone too, only engines remember, and their handles match only if the two random places all but coincide.

Keeping the clock as a hint would have spared the note. But one restore on a machine that thinks it is 2106 would use up all generations.

## A dropped request is no answer

Receipts said `Cancelled` both for a request that was withdrawn and for one that was stale, on the belief that nobody waits for either. Stale ones now have a verdict
of their own. Checking for it in each caller would leave the next caller to forget it, so the requester keeps it back: the request stays open, and its caller gets
`Unconfirmed`, since an earlier copy may have landed. Later calls get `Unavailable` at once.

## Refused means not ready

Readiness asked only whether the node's own shards had their groups, and a refused node owns none. It now also asks the links and the directory. If any refusal counted, one
node with wrong certificates would take all its peers out of service, since they refuse each other. So only word of a later life counts alone, and other refusals must outnumber the links that work.

## The other clocks

| use | outcome |
|---|---|
| The remembered hash of an engine's weights | It compared the file's time of change with that of a file on another file system. A file server whose clock is behind defeated that. It now waits out a tick of 2 s by its own monotonic clock, once for each new folder of large files |
| Certificates | They need the date by nature. A wrong one costs a refusal, which is now reported |
| Times of events, decisions and overviews; the name of a set-aside etcd directory | Only shown |
| The start of a replay on many machines | It moves a measurement, and no answer |
| Leases, deadlines and lifetimes | Monotonic, and compared only within one machine |

## Wrong clocks in tests

Time namespaces do not shift the date. libfaketime 0.9.10 does, but left two files in `/dev/shm` for a killed process, and a check kills hundreds. So `crates/cluster` preloads
twenty lines of C, which the binary carries with it. The check draws its clocks and forgets from a generator of their own, so that a seed keeps its order of the other faults.
