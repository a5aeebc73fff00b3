# When an eighth of the hosts leave at once

**Problem.** When 144 of 1,152 hosts retired together, [the tail was 23 s](bugs/late-owners-get-a-storm-of-questions.md), against a goal of 250 ms. **That goal is still missed at this size.**

## What the turns wait for

`bench/turnover.py` is that event by itself, without drives. It shows at 144 hosts on a busy machine, with tails of 1.1 to 3.2 s. Every phase of a turn was slow, the profile was flat, and a turn cost 37 to 50 messages, where a calm one costs 14.
So the turns waited for processors, and a throwaway build counted messages by kind. These came beyond the calm, for 18 leavers with about 940 sessions and 45 new tokens:

| messages, about | | why |
|---|---|---|
| reads of sessions' records, at four each | 48,000 | Each token had every holder ask about its copies. Most tokens only replace a backup |
| index entries, and word of crowding | 35,000 | A host announced all 44 keys of each prompt's last chunk, a round trip at a time, and again after each token |
| surveys of room | 14,000 | Eight hosts were asked for each session |
| questions about shards, and refusals | 8,000 | The owners were late |

Each leaver also dialled 64 hosts at its signal, and began eight moves. That is a closed loop, which takes whatever processors there are.

## The changes

| change | gain by itself |
|---|---|
| An owner that only changes its backups keeps the notices that its seal held back, and sends them after the swap. Holders then ask nothing, and announce no key again | Not timed alone. Its story bounds the commits, and leaks six copies if those notices are not sent |
| A fork also announces the last key of its last crowded chunk. If that key's lookup names four other hosts, it leaves the keys before it to them. The owner tells it when it is named in place of one | Under 20 hints for a prompt of 60 keys, in a story |
| Hosts that leave together spread their moves over up to 8 s, and their shards over the first half of that | In a story, 756 requests in one second became under a quarter of all in any |
| A drain asks only its first choice for room, if that has half as much as the last survey's best | Surveys fell from up to 1,460 a second to about 45, partly because of the spreading |
| A stopping host tells owners, with which it has links already | Not measured at a size with 64 owners |
| Lost shards are sought only if some owner is proved dead | That search had about 3% of a profile at 1,152 hosts. Its gain was not measured |

Together, at 72 hosts and half the load on a busy machine, alternately on two seeds: 26.2 and 34.2 messages a turn became 20.8 and 24.1.
The tails were 89 and 64 ms before, and 33 and 99 after. The nodes took 1.2 and 2.2 cores before, and 1.4 and 2.4 after. So only the count shows a gain there.

**Cost.** A drain in a large cluster begins up to 1.2 s later, and one of many takes up to 9.2 s even if it has little to move. Hosts that are killed 10 s after their SIGTERM have little to spare.

## On a quiet machine of 32 cores

One run each of 25 s, with the retirements at 4 s and the replacements at 19 s. That is harder than `estuary-turnover`, whose slowest 1% are six times as many turns.
This build counted its messages, spread only sessions, and lacked the changes to index entries and to lost shards. The old code was not run on this trace.

| hosts | tail | failed turns | missed | takeovers | busy cores: calm; in the drains |
|---|---|---|---|---|---|
| 576 | 206 ms | none | none | none | 8; 11 to 20 |
| 1,152, under a profiler | 11,279 ms | none | 0.015% | 11 | 17; 26 to 28 |

The set-up, which takes all that it can get, reaches 28 to 30 cores. At 576 hosts the event costs about 54 CPU-s in nine seconds. Twice that is more than the 11 spare cores give at 1,152, even before the work that grows with both the hosts and the changes.
So one machine's processors are a limit at full size. That does not show that the layer would meet the goal on separate machines.
At 576 hosts the slow turns fell into the first second of the drains and into the second in which the replacements started.

**The finished code has [tails of 6.7 and 4.4 s](final-measurements.md#an-eighth-of-1152-hosts-leave) at full size,** with no failed turn or takeover.

Before those runs, both that trace and the whole `estuary-turnover` without drives were tried on another machine, and **neither gave a report** in its 130 and 240 s.
That machine was not quiet: its build took 356 s instead of 153, its cores waited 1,696 s for the physical host's, and turns were falling behind before any host left. So those runs neither show a regression nor rule one out.
They do show that a fleet which is overloaded already does not recover from the event. Calls to etcd timed out, 65 leavers could not announce their stop, sources seemed silent, and reads of records rose to 6,000 a second.
Before the event, messages about keys were 3,600 a second, and had been 11,000, with a sixth fewer turns.

## `estuary` by keys and with ranks

These ran last on that machine, once each, with all 1,152 hosts, no drives and only the first 8 s of turns. Neither had a miss, a failed turn or a takeover. The goal is 50 ms.

| | tail, ms | median, ms | messages a turn | nodes' cores |
|---|---|---|---|---|
| four ranks | 16.3 | 3.6 | 12.7 | 12.8 |
| by keys | 20.9 | 3.3 | 17.4 | 15.1 |

## Not done, and wrong guesses

- The protocol simulator's random faults never noticed when the held notices were dropped. So a story aims at that moment instead.
- A tenth of the first full-size profile was the kernel clearing pages, probably a virtual machine's first touch of its memory. With the memory touched beforehand it was 1%, in the runs that gave no report.
- A host that skips an epoch of a shard still asks about its copies, since another owner may have had it in between. Wards hold records back, so they often do.
- A seat that changes hands still has its neighbours change their backups twice. Groups that keep a healthy backup would halve that.
- Every host still gets each of etcd's changes in a message of its own. A ward could close its watch during a burst.
- Nothing was done about an idle node's time, or measured again about an owner's death at 2,400 hosts.
