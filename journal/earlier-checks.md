# Checks before the store

These were made before sessions, keys and weights shared one store, and before the disk tier. The second recorder was never in the repository.
Its cases are now in `tensorkeel check`, except that no new host joins there: see [docs/checks.md](../docs/checks.md).

## The check of d72e437

It was made by somebody who wrote none of the node, on a release build of **d72e437**. Each run had a virtual machine of 8 cores to itself, and none was repeated.
No run showed a wrong byte, a wrong list of blocks or a lost version of weights, and [an overfilled host](#an-overfilled-host) lost nothing.
Four things were not clean: one violation in `check`, [the shorter soak](#the-soak), [two reports](#a-second-recorder-and-judge) of the second judge, and [slow calls](short-of-memory.md) where memory is short.

| command | run time | operations | faults | tokens | violations |
|---|---|---|---|---|---|
| `tensorkeel check --secure --seed 16001 --seconds 3600 --rate 3000` | 3,604 s | 8,402,284 | 1,765 | 30,990 | **1** |
| `tensorkeel check --secure --seed 16002 --seconds 3600 --rate 1500 --scale 32` | 3,604 s | 4,392,608 | 1,741 | 41,394 | 0 |

**The violation's cause is fixed, but the hour has not been repeated since.** It counts under `saved`: a file in which a bit had been flipped was still damaged a minute later, in one of that run's 36 such faults. By its length it is a shard of version 2614, which was
never acknowledged. Four publishes of it timed out, it was deleted 436 s before the fault, and yet the catalog listed it at the end. The last of them had waited at a paused node, which began its upload after the delete.
The scrubber skipped uploads that were open. Nothing damaged was served, and the file went in the finale.
Now no pause lets a node begin such an upload (`a_node_that_was_paused_after_it_took_an_offer_does_not_reopen_what_was_deleted_meanwhile`), and open uploads are scrubbed (`rot_in_an_open_upload_is_mended_or_else_removed`).

`tensorkeel-sim campaign --seeds 100000 --from 11000000` ran 1,055 simulated hours, 17,061,422 calls and 3,430,158 faults, and no seed failed. The simulator has no arena, so it moves no block.

## The soak

`bench/soak.py` fails if a figure's median is over 3% higher in the last third than in the middle one. Of etcd it counts the keys and the exact bytes of the records, and fails
if a revision is kept for over 200 s. etcd's pages may rise by ten. `bench/test_soak.py` plants leaks to show that it finds them.

By these rules a soak of 30 minutes passes, with 35,936 and 35,929 bytes of records. The two runs below allowed the pages only 3%, and had no security. In KiB:

| minutes | resident in a node | its live heap | in use in etcd | turns | verdict |
|---|---|---|---|---|---|
| 30 | 11,943 to 12,058 | 5,852 to 5,906 | **132 to 136** | 2,303,065 | **fails** |
| 60 | 12,283 to 12,489 | 5,966 to 5,954 | 136 to 140 | 4,606,804 | passes |

The 4 KiB are one page of etcd's file: 3.03% in the first run, and 2.94% in the second. In the first that figure wandered between 124 and 176 from minute to minute in those two thirds, while etcd's 385 keys and the median size of its file stayed the same.
No turn failed or got a wrong block. Resident memory, for which [both lengths failed at 2f733d7](the-soak.md), now rises by 1.0% and 1.7%.

## A second recorder and judge

They share no code with `crates/check`, which switches the `memory` policy off. They are not in this repository, so no command here repeats their figures. They use the Python
package, blocking and asyncio, from ten engine processes on a secure cluster of five, with blocks of 32 B to 3 MiB and two namespaces with the same names. Besides most of the faults of nodes and links above:

- Hosts join and are forgotten, links flap, two to five nodes restart at once, and two stay down for 15 to 40 s.
- Hosts are drained while etcd is paused, dead, lagging or out of reach, and lose their disks the moment that they claim to be drained. Handles are first used after their holders have left.
- All hosts write, fetch and move under one quota, which is watched throughout.

The `memory` policy is always on. Seeds are from 16200 on.

| memory | runs | run time | calls | faults | blocks compared | sweeps of holes | reports |
|---|---|---|---|---|---|---|---|
| Room for everything, so a miss needs a dead or silent holder as its excuse | 5 | 1,525 s | 2,136,774 | 360 | 21.5 million | 0 | 0 |
| Short: hosts of 112 MiB | 3 | 911 s | 903,518 | 176 | 6.2 million | 21,358 | **1** |
| In overload, with all policies on: large turns come in waves, and views are kept for up to 9 s | 8 | 2,447 s | 1,449,161 | 437 | 8.4 million | 37,983 | **1** |
| [Full of holes](#blocks-that-move) | 5 | 1,224 s | 1,716,869 | 171 | 15.3 million | 12,783 | 0 |

Neither report is of a broken promise, by the reading of the one who ran them. The judge was not changed, and both runs count as failed.

- **Seed 16201.** A cancelled append landed, as it may, and the handle's next resolve gave those 12 blocks. The judge counts only confirmed appends into a handle's length.
- **Seed 16305.** A probe puts 30 MiB under a quota of 8, and also demands that some block is left. None was. The hosts were 79% to 97% full and appends were waiting for room, which evicts put blocks first.

In that second run a node also logged two runs that arrived with wrong bytes, and refused them. It had been paused for 38 s. A sender holds a run for only 30 s, and its socket reads the arena itself, so the place had presumably been reused.

The judge reported all of 24 lies in one doctored record, and 1,479 of 1,505 false misses in another. Fourteen short *stories* through the same client fill small hosts, and then load weights, give up calls,
truncate and move sessions. They reproduced [six bugs in waiting for room](waiting-for-room.md#what-the-first-version-got-wrong) and [two in closing holes](closing-holes.md#what-the-first-versions-got-wrong), and all pass.

## Blocks that move

In five of those runs holes are made between the blocks of idle sessions and their forks, and large blocks then make the node [close them](../docs/policies.md#memory). Meanwhile some of the sessions are viewed throughout and others on and off,
two hosts fetch them, and a node, a link or an engine fails. Of 33,663 watched blocks, 23,269 were later seen at another address, having been moved or fetched again. Held views were compared again 217,501 times, and none had changed.
A build without the two checks for other holders got 2,674 reports in 30 s.

## An overfilled host

With the same recorder, one of five hosts of 512 MiB is given 432 MiB of sessions at once, under load. Nodes leave only by SIGTERM or a drain, and sessions
take up to about three quarters of four nodes. So [no block should be missed](../docs/policies.md#draining-a-host).

| runs | hosts that left | runs with a report |
|---|---|---|
| 34 with rolling restarts, blocks of mixed sizes | 2,186 | 0 |
| 6 that also bring 96 MiB of weights, callers with a few milliseconds, and old handles to that host | 150 | 0 |
| 2 with rolling restarts, blocks of one size | 127 | 0 |
| 2 with no fault | 0 | 0 |

That is 16.0 million calls in 10,726 s, with 40,010 sweeps, and no host ever found the others full. Seven runs repeat seeds that had failed on earlier commits: 13300, 13301, 13980, 14102, 14112, 14127 and 14137.
Fuller clusters were not checked, and [at nine tenths sessions are still evicted](closing-holes.md#what-it-gains).

| earlier commit | runs with mixed sizes that lost blocks | why |
|---|---|---|
| b06c456 to c191a3f | Most, at first with hundreds of misses | [Room that was counted and not there](overload.md#room-that-was-counted-and-not-there), and [calls that did not wait for it](waiting-for-room.md) |
| 2f733d7 | 5 of 22, up to 11 idle sessions each | Over a tenth of the memory was free, in [holes too small for a block](closing-holes.md). Three more runs had misses on moved handles that had themselves truncated, which now follow their sessions |
| a draft of the repacking | 1 of 6 (14127) | A host found the others full, although two offered 25 and 31 MiB. One more run had such a handle |
| 554c5f6 and 9abd96e | 2 of 26, both 13980 | On links of 400 MB/s a move for room queued behind a drain, for up to 0.8 s when it was measured. Presumably the wait for it ran out. It now lasts while a session is leaving |

## Earlier checks and failures

- At 2f733d7 and four commits before it, ten runs of `check --secure` had 45.9 million operations in 7 hours and no violation. Nor did 200,000 simulated seeds fail.
- In 50 runs on those commits and one more, the second judge made one report apart from an overfilled host's: `home` gave `Miss` for a session whose home had been killed and forgotten. The client's documentation now names that case.
- `the_idlest_session_leaves_before_the_others_growth_would_evict_it` was flaky, because [`home` counted as use](closing-holes.md#a-flaky-test-that-was-right). Fixed.
- `the_authority_is_replaced_in_three_rounds_without_a_miss` failed once shortly before 2f733d7, at a load average near 200. When that was provoked, [its sources had stood still](rolling-restarts.md). Test and rule are unchanged.
- `a_rolling_restart_under_load_misses_no_block` failed once before b06c456. A healthy source that owned no shard was [given up too soon](rolling-restarts.md#a-source-without-shards-was-given-up-too-soon). Fixed.
- At c0ca6a5 and cbbb8a2, five runs of `check` (18.0 million operations) had no violation. Two of 200,000 simulated seeds failed by a mistake of the simulator's own, and none of 100,000 after d953375 corrected it.
- There the second judge made three reports in 18 runs. A node held 9 MiB under a quota of 8, because fetches under way did not count. Two resolves missed because their holder
  [stood still](page-faults.md#after-a-restart) after all five nodes had restarted. Both causes are fixed, and neither was reported again.
