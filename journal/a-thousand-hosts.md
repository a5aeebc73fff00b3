# What a thousand hosts spend their time on

**Problem.** With [128 seats](choice-of-owners.md), `estuary` ran to its end with a tail of 7.2 s, against a goal of 50 ms. Nobody knew what that was made of, or why etcd got 524 requests a second without any fault.

## The diagnosis

One run each of 7253b84f on a quiet machine of 32 cores, with `estuary`'s set-up and 24 s of its turns. A throwaway build counted one message in 64 by its channel, and let the harness use tmpfs.

| drives | outcome |
|---|---|
| none, and 16 MiB of memory | A tail of 789 ms and a median of 1.5. Nodes took 10.3 cores, and the machine was 58% idle |
| tmpfs | The set-up had not ended after 170 s |
| the machine's one drive | No report after 110 s of turns. 85 million messages of the directory, 13.5 million about fragments, and 6,000 new threads a second |

So the drive was not the limit, and there were two separate faults.

**Without drives, the fleet stalled for each handover.** The policy made 30 in those 24 s. For each, all 1,152 nodes synced a note in the same instant.
The drive took over 0.1 s for that, so each asked three random witnesses, mostly over new links, and each of those read etcd and synced again. That made 21,800 messages, and explains etcd's 493 requests a second.
The earlier guess, that starved hosts were marked and cleared again and again, was wrong.

**With drives, the processors ran out,** and repeated requests kept it so. The reconciler's surveys and the repeats have [their](drive-groups.md) [own](one-index.md) entries.
What was left had a flat profile: time follows wake-ups. So I counted those, by thread and with `strace`.

## The changes

Figures from a busy machine and a lightly optimised build, one run each. Counts are firm there, and times are not.

| change | gain by itself |
|---|---|
| A host without shards notes only new tokens, after a random hold, and saves its watermark every few minutes. It gives its disk 2 s before it asks witnesses | At 95 hosts, a join fell from 0.22 to 0.13 CPU-s and a death from 0.12 to 0.06 |
| The policy's margin grows by one request a second for each host without a seat | Not measured alone. After a takeover the heir served 584 a second against a mean of 157, and was relieved for that |
| Initial hosts list the members once, and a slow listing is not repeated at once | Half the listings. Not timed alone |
| Working drives are pinged every fourth round, since a watcher marks silent hosts anyway | In the simulator, 28.0 to 6.9 messages a second on each host. Their groups notice a loss of power about 2 s later |
| A routine write of fragments does not probe its stream, and idle workers sleep without yielding | The store's threads ran 32 times a second, and had run 82 times |
| A ward's loops run with its watcher's ping, its answer starts no timer, and it does not scan the members | Idle at 95 hosts, 1.74 to 1.43 ms a second. The scan grew with the fleet |
| Idle links between wards close, and over 256 members TLS makes no mesh | Bounds links by the rate of moves. Not measured |

The probe was a collision of two constants. Small batches linger for a second, and a pooled stream that has been silent for a second is probed, with a poll every 250 µs. So nearly every write was.

## The outcome

One run each of 9f5658e0 on the quiet machine, by the method of the diagnosis. That commit has many other changes too, and its replayer opens each turn, which adds about three messages.

| 24 s of `estuary` | tail, ms | median, ms | nodes' cores | messages a turn | etcd's requests |
|---|---|---|---|---|---|
| without drives | 21.9 | 2.7 | 13.5 | 13.6 | 0 |
| on tmpfs | 2,850 | 159 | 25.7 | 23.0 | 0 |
| on the one drive | 6,430 | 968 | 25.6 | 27.4 | 0 |

None had a failed turn or a takeover. The last missed four blocks in 100 million, and the others none. The run on tmpfs waited 128 s for the physical host's cores, and the others about 20.

**With drives the goal of 50 ms is missed, and the processors are the limit,** with or without the drive. The disk tier doubles the nodes' time, and the replayer needs the rest.
Marks sent 470,000 to 640,000 messages, and fragments 1.0 to 1.4 million, for 168,000 turns. On tmpfs the p99 fell from 3 s to 0.12 s and then rose again, which suggests periodic work such as the rounds of marks. That is a guess.
On the drive, 537 passes also moved or remade fragments although no host had failed.

| 2,400 idle nodes | before | now | goal |
|---|---|---|---|
| ready after | 73.9 s | 14.7 s | 60 s |
| idle, ms a second on a node | 1.32 | 0.76 | 0.5 |
| a join, CPU-s | 7.2 | 0.82 | 2.6 |
| a death without a seat | 8.2 | 0.66 | 4.7 |
| an owner's death | 38 | 6.3 | 4.7 |

A profiler ran during the idle figure, which is subtracted from the events'. So theirs may be somewhat too low.

**Turnover collapses at this size.** The trace had 50 s without drives: four single hosts left, and then 144 at once. All 148 replacements joined, but there was no report 107 s after the turns began.
The directory sent 29 million messages, and owners stated their hints again 2,815 times for 328 new tokens. The cause is not traced, and `estuary-turnover` itself has not been run.
At 72 hosts with drives, on a busy machine, such a trace ran to its end with no failed turn, 0.026% missed and a tail of 3.0 s.

[A later entry](many-hosts-leave.md) follows that up, and has `estuary` by keys and with four ranks.

## Not done, and wrong guesses

- I suspected keepalives on a million sockets. Links have none.
- **Wards could skip the note altogether.** But a ward's request with a new token tells the owner that it is issued, so a token could be used before any disk has noted it.
- **Wards could follow their watcher instead of etcd.** That is a second way to catch up, for what is now one message for each change.
- **Small batches could linger for longer.** It would save most of the writes, and lose more in a crash.
- **Each small write first reads its page,** which doubles the drive's operations. Keeping that page in memory must not undo an erasure, and was not tried.
- **Owners beat 17 times a second,** at about 6 ms a second each. 128 of them are 0.32 ms for each of 2,400 nodes, of a goal of 0.5.
- **One coordinator** still gets a report from each busy node every second, and a namespace's drop and an overview still ask every member.
