# Marks: holders learn from the directory what is alive

## The problem

A holder kept a fragment while some session *referred* to it, and references were pushed: by the writer with the fragment, and by a forker after 0.3, 1.2 and 3 s. Each way of losing that push had got a module:

| the reference | module |
|---|---|
| came before the fragment | `expected` |
| came after the erasure | `swept` |
| came while the holder was away | `referrers` |
| was never sent, since the forker died | `orphans`, and `shardless` if it owned no shard |
| had to outlast a restart | notes on the drives |

A question for fragments had six modifiers and changed references, so repair asked twice. 29 files of this journal are about those bugs (model-labelled).

## The options

The figures are arithmetic, for 1,152 hosts, a round of 40 s, and a full-size holder of 4.5 million fragments in 100,000 records.

| | messages a holder a second | bytes a holder a round | why not |
|---|---|---|---|
| Register forks with the parent's shard | none | none | A hot prompt puts 1,300 commits a second on one owner |
| Every owner lists everything, every round | 58, also when idle | 45 MB | Idle work grows with the cluster and with the data |
| Ask the witness, and then all owners about the orphans by name | 58 | 10 B for each orphan to each owner: 550 MB at 1,200 a second | The largest of all while drives turn over |
| Owners push changes, and keep a cursor for each holder | by the changes | by the changes | A takeover, a split or a lost message each need a way back to the truth. That is the old design again |
| One witness a chunk, and the others asked for when it goes | 58 | by the changes | A fork in a dead shard would not keep its blocks, and a hot prompt loses its witness all the time |
| **A copy of the marks, compared by checksums** | 58 after writes or frees. Otherwise two for each owner of a mark, over 40 s | 2 MB of tags, and the records that changed. Idle: 30 B for each thousand marks and each shard | chosen |

With a directory of 256 owners, 58 becomes 13.

## The design

- The holder has a *mark* for each record with chunks of its stripes: their fingerprints, the record's age and its pin. It has them whether or not the fragments are here, so their order of arrival does not matter.
  A reconciler of groups would need exactly this.
- A question names a checksum of each mark, or one for a range. The owner keeps nothing about holders, so takeovers, splits and lost answers need no rule.
- Only a *census* asks every owner, and only while a chunk is in doubt: just written, claimed by a fork or a pin, found after a start, or no longer listed.
- A census counts an answer only after a logged read. One read and one pass over a shard serve all holders for up to 10 s, and the owner rests eight times as long as a pass took.
  So writes carry no stamps any more: a census that began after a write has seen its commit.
- Two censuses in a row erase. A free is seen within 50 s, and the next census comes within 40 s.
- A silent shard holds an erasure up for 30 s. After a start it holds it up for good, since a label names only the first lister. Such fragments are evicted last.
- A home needs no word of deaths. A node that serves a chunk says if it has not seen that on the drives, and the new home then looks for it. Checking every session that moves would have cost 8 messages for each of its stripes.

Two ways to lose a fragment are accepted, and each costs at worst a miss. Its chunk hops between shards during both censuses, with both claims lost. Or its only lister is a fork without a mark or a claim here, whose shard is down for over 30 s.

## What it gained

Three seeds each, alternately, on a quiet machine of 32 cores. "After" has other changes of the same days too.

| | before | after | goal |
|---|---|---|---|
| `workday`, `tail_ms` | 442, 443, 707 | 454, 505, 702 | no slower |
| `harbor --hosts 50` with 32 MiB of disk, bytes a block | 410, 399, 406 | 284, 289, 289 | 220: **missed**. It is 170 without disks |
| its processor time, over that without disks | 1.88, 1.85, 1.85 | 1.75, 1.77, 1.78 | 1.2: **missed** |
| its messages a turn, 8.1 without disks | 10.0, 10.2, 10.3 | 11.9, 12.1, 12.1 | |
| `workday`, bytes a block | 2,664, 2,544, 2,809 | 1,612, 1,330, 1,430 | |

The run with 505 ms waited 7.5 s for its host's processors, against 0.8 s, and its `harbor` without disks took 23% more time as well. It was not repeated.

**References were not the memory.** We expected marks to win it back, and they won nothing. With disks a node's live heap was 7.5 MB against 4.8, but its resident heap 60 MB against 12.
Each of some twenty threads that move fragments holds pages of its own, and past the first 32 MiB those were huge. `harbor --hosts 8`, one run each on a busy machine, in a build for debugging:

| | resident heap, MB | bytes a block |
|---|---|---|
| marks alone | 46 | 456 |
| small pages up to 256 MiB | 31 | 356 |
| idle threads end after 3 s, and small batches are cut on the control thread | 34 | 359 |
| both | 24 | 294 |
| both, and free pages go back every second: not kept | 24 | 305 |

Without huge pages and with no delay before a purge, 16 hosts had 253 B, of which 186 are there without disks. The rest needs fewer threads: small fragments could go over the control links, as small fetches do.

**Nor were they the processor time.** What is left is a write a second to each of four holders, on threads of their own, and the repair's pings to 16 members or more each second.
Nearly full drives also call for a census with each 64th that is written, which in `harbor` is every few seconds. Its logged reads and second questions are probably the two further messages a turn.
Since those runs a census names up to 64 marks at once, instead of their sum first. On 16 hosts that took a turn from 10.0 messages to 9.8, in one run.

## Mistakes on the way

- A chunk's last use first stayed when the record that made it was freed. Idle twins of a parent that had just been freed would then both have gone, as "in use by others".
- A chunk kept only its latest claim. A second fork of a prompt then erased the word of a first, whose shard was silent, and that one lost its blocks although no message was lost. An independent test found it.
  The campaign had excused every fork without a mark. A chunk with several claimants then waited for every shard. Keeping each claim would take 200 MB for a prompt with 1,300 forks a second.
- A fragment is stored once, although two hosts may list its chunk with different stripes. The second stripe now gets a label of its own. Drives of format 9 have none, so there it takes another fragment of that stripe on the holder.
- A test of `drain --evict` handed over the idlest session and expected all of it to stay. Its later fragments evicted an earlier one, which is the right order. Its session is now not the idlest.

## Tests

`protocol::disk::marks::tests::campaign` runs 300 seeds of hops during censuses, lost claims, deposed owners, restarts and dead shards beside full drives. It fails without any one of five rules.
The stories in `simcluster` do the same to whole nodes.

**An independent attempt to break it** read the rules and wrote four stories, two of them controls. One found the overwritten claim, and passes since its fix.
The other shows what that fix costs. A chunk that two forks have claimed waits for every shard. So while any shard was silent, it was still on the drives ten minutes after all its records were freed. With one fork it went.

A chunk now remembers who claimed it, and waits only for their shards.

| what it keeps | why not |
|---|---|
| A few claimants, and "all" beyond that | A prompt with more forks has the same bug |
| A bitmap of slots | Its cells straddle shards, so a silent neighbour would still hold the erasure up |
| For each shard, the span of its claimants and the latest claim | Chosen. It is exact unless that shard is split meanwhile, and then it errs towards keeping |

That is 32 bytes for each chunk and each shard with a claim that no census has checked. Both stories pass, and so does that of the overwritten claim.
