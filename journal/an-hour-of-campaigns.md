# An hour of campaigns

**The question.** Does any seed of either simulator break a promise, now that marks, seats, branches and merges are in? No campaign has run for an hour since [whole nodes](whole-node-simulator.md) could be simulated.
Eight shared cores would give a few hundred seeds, so this takes one machine of 32.

**The answer.** No seed gave a wrong byte, lost weights, crashed or hung. One lost a session from the drives with a single death, and [its mend](readmit.patch) is not in the code.
Ninety seeds failed in all, mostly on misses. **Not all are traced:** each entry below says how far its cause is shown.

## The runs

The campaigns ran for 60 minutes on an EPYC of 32 cores, in the profile of the tests, with one pause of five. They shared it with replays and builds, and had 24 cores for 13 of those minutes.
Three builds ran side by side. Each cell is the seeds that failed, of those that ended.

| | 7672f9b3 | a build shortly before f5b31d1c | 167a1bc2, the final code |
|---|---|---|---|
| minutes; first seed | 55; 0 | 22; 1000000 | 26; 2000000 |
| `campaign endurance` | 16 of 1,874 | 5 of 487 | 3 of 788 |
| `campaign promises` | 24 of 170 | 15 of 90 | 17 of 138 |
| about 500 stories, each with up to 32 new seeds | 0 of 15,338 | 1 of 4,982 | 4 of 7,297 |
| the first simulator, whose seeds begin ten million later: plain | 0 of 31,000 | | 0 of 12,000 |
| `--large` | 0 of 25,000 | | 0 of 9,000 |
| `--harsh` | 3 of 29,000 | | 0 of 11,000 |
| `--memory` | 2 of 30,000 | | 0 of 13,000 |
| `explore` | 14 models, no violation | | |

A seed of whole nodes repeats only on its own build. The first simulator's five fail on 167a1bc2 too. The last column was stopped with 14 seeds of the two campaigns under way.

## Flaws of the product

**A brief silence leaves single copies for ten seconds, in a large cluster.** `promises` 1000037 has `max_owners = 3` and a partition of 2.7 s. One host lost power 3.5 s after that, just as its queue was empty, and a session was gone.
A probe in the writer showed that its three other holders were still excluded, so it had written one copy, to its own drive.
A holder is readmitted once it has left two pings unanswered, and a large cluster leaves out three rounds of four. So [an old bug](bugs/silent-holder-stays-excluded.md) is back there.
By reading, such a write is offered to a standby and is repaired when the exclusion ends, which leaves a short window.

[The patch](readmit.patch) readmits a holder that was silent during a write with its next report. Its story fails without it and passes ten seeds with it. With it that seed and all other stories pass. Lints and the other tests were not run, since it came after the final commit.
A first attempt to show the bug, in 96 runs with a steady stream of puts, lost nothing.

**A parent's cut hides its fork from a search.** This is every failure of `endurance`, or 0.8% of its seeds, and needs no fault:
55, 154, 269, 281, 611, 710, 1076, 1082, 1117, 1184, 1299, 1438, 1473, 1604, 1652, 1807, 1000230, 1000311, 1000329, 1000398, 1000416, 2000149, 2000462 and 2000711.
In each, a fork is found exactly as far as its parent was later truncated. A fork inherits no sampled marks, and a search follows only the last listing behind it, which then names the parent alone.
A story shows that, and its control passes. It is now a [known issue](../docs/known-issues.md#blocks-that-exist-and-are-not-found). **Seed 1604 has no sampled key before the cut,** so this does not explain all of it.

**A merge can come before a put's hint.** `promises` 5, 14, 22, 69 and 108 miss a conversation's last keys, mostly without a fault. All have a `merge_after` of 118 to 361 ms, where the default is ten minutes.
The first three were run again on a later build, with their records printed. In all six misses two hosts had raced for the keys, and the loser sought them within 0.8 s.
By reading, a put's first hint says only that some chunk begins with its key. A merge ends that, and the hint with a position comes up to a round later.

**Right blocks are marked `stale` more often than the manual says.** `promises` 56, 111, 157, 1000011, 1000051, 2000004, 2000007, 2000050 and 2000098 all have `max_owners = 3`.
In most, one or two hosts are dead, paused or cut off, and the caller's host still reaches others. Two rules probably explain them, but no seed was traced to either.
A ward that hears no owner takes itself for cut off. And a host that has been cut off has each chain confirmed once more, and marks it if that shard is silent. For a tenant the adapters turn such a hit into a miss.

**Residency, once each in 43,000 seeds.** `--memory` 10018393 orders a pinned session to migrate, which loses nothing. Candidates are named by a chunk's last user, so we suspect a chunk that it had left to a fork.
10027146 evicts an only copy although another session could have moved. That was not traced.

## Known issues

| seeds of `promises` | issue |
|---|---|
| 24, 25, 34, 41, 57, 86, 97, 121, 122, 127, 136, 143, 1000000, 1000005, 1000006, 1000029, 1000046, 1000050, 1000068, 1000081, 1000086, 2000001, 2000018, 2000035, 2000075, 2000076, 2000080, 2000111, 2000115 | Snug memory on full or slow drives. Each has 264 to 2,321 misses and breaks nothing else. They were sorted by their shape, and could hide another cause |
| 1000053 | etcd was cut off 20 ms after shards had been told to move, and those [waited for it](bugs/healthy-shard-waits-for-etcd.md) |

## Flaws of the judges

None was changed.

| seed | it reports | what happened |
|---|---|---|
| `promises` 2000056 | A block is visible that no write can have stored | A put took 2.1 s in a one-way partition and returned a rival's versions. Its own blocks were served later. By reading, an unanswered first try had landed. The manual allows two versions under faults, but does not name this way |
| `promises` 7 | A stale hit without a cause | A turn fell back and put blocks for a name that had been freed. The shard has no such session, and so cannot confirm them |
| `promises` 1000059 | The same | Two forks' lists had been recovered. By reading, the judge leaves out their parent's appends, since it compares the generations of two different shards |
| `promises` 2000010 | A fallback without a cause | Two hosts found each other silent 3 s after their link had stopped flapping, once a third was isolated. Probably TCP had backed off, and the third was their detour |
| `--harsh` 10003370, 10022033 | A recovered list vanishes | A first append to its name, or a free of that, has ended it, as the manual says. The reference knows neither |
| `--harsh` 10023557 | No chain keeps a put | The simulator evicted the chunk while its append was unanswered, which a node never does. Probably the excuse for an eviction covers only confirmed chunks |

## Not traced

| seed | what is known |
|---|---|
| `promises` 148, 1000082, 2000096 | One or two searches end early, with roomy memory and full drives, mostly after a host's memory was filled. In 1000082 the missed blocks had been put on that host, and another still served its own copies |
| `promises` 2000070 | One key, asked for alone, is missed while shards move |
| `promises` 125, 152, 2000123 | Misses. Their replays had not ended when the machine was given back |
| `no_chain_stays_listed_after_faults_and_the_eviction_of_everything`, 2000015 | **One entry is still listed** 32 s after memory was flushed. It may be a leak |
| `owners_that_are_all_late_get_fewer_questions_than_their_commits_cost`, 2000005 and 2000011 | 470 and 410 questions, where under 400 are allowed. Of seeds 0 to 39, one fails on 167a1bc2 and none on 7672f9b3 |
| `what_is_cut_narrower_for_want_of_a_holder_counts_against_a_disk_quota`, 1000004 and 2000010 | 1,152 bytes over a quota of 2 MiB. One of 60 further seeds fails so on 7672f9b3 too |

## About the simulators

- With the drives' log at `debug`, 1000037 failed alike but had another trace. So more logging can change a run, although it was meant not to.
- The first simulator prints a command for a replay that lacks `--harsh` or `--memory`.
- `promises` prints no record for a missed hit, so tracing one needs a patched build, whose seeds may differ.
- Its snug seeds on slow drives simulate three times as long as others, and the known issue then fails them.

## Other checks of 167a1bc2

These ran on the same machine, with an optimised build in 16 units.

| check | outcome |
|---|---|
| The guests' check, with 24 processors and nothing beside it | No violation in 12,507 operations with 15 faults. It ran once |
| [The outside checker](the-last-check.md), seven profiles on eight cores, mostly beside the campaigns | **One violation** in 381,876 calls with 25 faults. 29 right blocks were marked `stale` during a pause and a kill, on a host that had been cut off 3 s before. That fits the second rule above |
| Its checker of branches | **One search of 161 missed two blocks,** in 5,475 calls. The session had adopted the front of a branch's chunk, so the search had to enter that in the middle |
| Its upgrade from 98f251a8, OpenSSL, compiled results, drops, hot prompt and back-off | Passed |
| The two stories of `overlapping_requests.rs` | Both pass, and both fail in a build without their two mends |

The two runs with a violation passed when they were repeated with the same seed.
