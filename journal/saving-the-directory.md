# Saving the directory

## The failure

The directory lives in the memory of three nodes. When the whole cluster stops, every shard begins a new, empty generation, and the blocks on disk belong to no session any more.
But a saved directory is not a hint, as a saved block is. An older state would list what has since been freed or cut, and would issue its stamps a second time.

## The rule

A stopping node seals all its replicas, takes no new one, and writes them to one file. Each is a *checkpoint*: a configuration, the member that was sealed, and its final state.

**A checkpoint is that member's answer to a seal, delivered late.** Its next life gives it to whoever asks to seal that very configuration. The rest is the ordinary handover of
[fencing.md](fencing.md): the owner's state or else the longest of all the backups' is the cut, which is staged and swapped in under the next token, in the same generation.

A stopping owner also sends its checkpoints to its backups, which save those in place of their own. So any one disk of the three is enough.

A shard begins empty only if its owner and a backup are proved dead, as before, and its members have been asked first.

## Why it holds

- A sealed replica never changes, so the file stays true for ever. The protocol already allows any message to be delayed for ever.
- A checkpoint counts only for the configuration that it names, and the swap compares that with etcd's record. No write can happen before the swap, and no record returns to an old value.
  So the swap is what marks a checkpoint used. After stop, start, free, power loss and start, the file names a token that is gone.
- An old disk, or a file that could not be deleted, names such a token too. Deleting the file is for privacy only.
- A kill while saving leaves the earlier file or none. A kill while restoring is a successor that dies, and the file is still there for its next life.
- Another node's file would be true as well, since it names who was sealed. It is refused all the same, like that of another cluster, or of this one before a restore of the catalog.
- Configurations that are only staged are saved too, because their swap may land after the stop.

It rests on etcd never going back. If etcd *and* all disks are rolled back to the same moment, nothing can tell.

## Alternatives

- *Record each checkpoint in etcd, and mark it used there.* That was the plan. The shard's own record already says both things, and a second one would need etcd during the stop, when it is often going down too.
  It would also be 1,600 more writes at 400 hosts, and a second way to issue a token.
- *Only the owner saves.* One disk that is late would then hold up four shards, and one that is wiped would lose them.
- *Each member saves only its own state.* That outlasts one disk. But with the owner and a backup missing, the third cannot know whether they had committed more.
- *A log on disk.* It would outlast power loss, for an fsync in every turn. Without the fsync it brings back older states.
- *Rebuild from what the disks hold.* A list on a disk is no proof that nothing was freed since.

## Who waits for whom

None of this affects safety. An owner that is back waits up to four terms for its backups, so that it need not begin alone and change its group twice. Its backups leave it ten and twelve terms, so that
shards stay where they were. A lost shard is given up once every member has answered, or after twenty terms of the asker's own running time. After power loss all answer at once that they have nothing.

That also holds for nodes without a disk, which cannot know what their peers have. It costs them only when all three members were down and one stays away.

## Knowing that everybody stops

A node that drains at once hands its shards to whoever gets the signal last, who ends up with all of them and no backup. So a node with a cache disk first marks its record as *stopping* and changes nothing. If every record comes to say so, it saves.
Otherwise it waits until no further mark has appeared for half a second, and asks up to 32 of the rest whether they stay. It drains only while one does. The question covers dead members, and an etcd that is down.

A majority of marks would not do as the test: three nodes of five may be leaving for good, and the other two have room.

## What it costs

Local nodes of a debug build with four small sessions each, on a machine that others kept busy. The stop runs from the first signal to the last exit.

| nodes | signals | stop | start, until all are ready | sessions found |
|---|---|---|---|---|
| 8, without disks | at once | 0.08 to 0.09 s | 0.7 to 1.0 s | none |
| 8 | at once | 0.06 to 0.07 s | 0.6 to 1.2 s | all, 3 times |
| 8 | over 1 s | 1.05 s | 0.6 to 1.1 s | all, 3 times |
| 64 | at once | 0.15 to 0.20 s | 1.4 to 2.0 s | all, 3 times |
| 64 | over 1 s | 1.06 to 1.14 s | 1.5 to 2.0 s | all, 3 times |
| 400, at a load of over 200 on 32 cores | at once | 3.1 to 4.8 s | 11 to 36 s | all, 3 times; once 1,598 of 1,600 |

The largest file was the same with signals apart as with signals at once, so no node had gathered shards.

## What went wrong

- **Guessing who is worth waiting for.** At first a member was waited for only if its record showed a stop or a new life, to spare clusters without disks the wait. Five of 30,000 seeds then lost a saved shard:
  etcd had been down at the stop, or the asker's watch lagged, and it gave up before the answers came. Now every member is waited for.
- **The two sessions at 400 nodes** were missed before that fix, and the logs were not kept. In a later run one node in eight had saved without exchanging all its checkpoints in time. So the likeliest cause is a backup that
  was starved through its twenty terms. Its own pauses no longer count, and a lost shard is now logged. That this was the cause is not proved.
- **The simulator's search for an order did not end.** Each stop leaves writes unanswered, and it tried every set of them at every later moment. A dead process's write now counts only until the last token that it knew is superseded, which is also stricter.
  The first version of that reported seed 444 wrongly: taking an idle step first could now shut such a write out.
- **Nobody knew of a forgotten holder.** A process learns of a `forget` from its watch, or from a shard's record that still names the node. After a start of the whole cluster neither may apply, and what a saved state listed for that node
  stayed for ever: two seeds of 60,000. Any restarted owner had the same hole. A cut is older than the record that issues it, so whoever it lists and is no member by then was forgotten.

With these mended, 60,000 seeds showed no violation (`campaign --from 7030000 --seeds 60000`, half of them never run before). Two seeds in eleven stop the whole cluster or cut its power.
They recovered 672,237 shards, 166,675 of them without the owner's disk, and passed over an older checkpoint 278,916 times.
