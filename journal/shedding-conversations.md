# Shedding conversations when processors are short

**Problem.** By keys, goodput fell to nothing a little above capacity, and stayed there after the load had gone. Late puts make later turns miss, and those put the same keys again.
With sessions the queue only grew, until turns failed. A turn is *good* if it takes at most 500 ms, misses nothing and is not shed.

`bench/overload.py` shows it: 25 nodes, here on one core, with Harbor's agents, whose clock runs faster for 12 s. On a busy machine 765fa00e gave:

| | offered a second | good | failed turns | normal afterwards |
|---|---|---|---|---|
| by keys | 1,939 | 1,938 | 0 | at once |
| | 2,942 | 613 | 0 | not in 8 s |
| | 5,927 | 173 | 6,036 | not in 8 s |
| sessions | 7,928 | 4,148 | 0 | after 6 s |
| | 19,955 | 1,011 | 4,156 | not in 8 s |

**The goal was 90% of the peak's goodput at three times capacity. It is missed.** With the nodes on two cores of a quiet machine it is 46% by keys and 75% with sessions, against 4% and 38% of 765fa00e's own peak.
No turn fails, and 1.5 s afterwards none is late or shed. [The benchmarks](third-round-benchmarks.md#overload) have the curve.
Near capacity it is worse than queueing: 3,005 good turns against 3,433 by keys, and 6,708 against 8,600 with sessions. Those are single runs, of builds that differ in other ways too. See "What limits it".

## The design, and why

**Shed conversations, not calls.** If a third of all puts is kept at random, a turn is good only if it and the one before were both kept, which is a ninth. So each conversation has a rank, and the same ones are shed throughout.
For that reason puts are not shed ahead of resolves as a class: that would leave a hole in every conversation. A conversation that is shed does lose its puts and its fetches, and keeps its local answers.

A session's rank is a hash of its name. By keys nothing names a conversation, so three things were weighed, on paper:

| rank by | why not |
|---|---|
| whether this node has shed it before | A tenth of turns change host, and each of those would come in as new, at three times the cost |
| length | The longest first is dearest for each turn. The shortest first flatters the figure, and sheds the hits that save most |
| the key at the largest power of two below its length | Chosen. It needs no state, and changes about five times in 80 turns |

**Order first, shed later.** Two seconds of overload and a burst look alike, and a burst must be served. But waiting two seconds with no limit would have started the collapse.
So a window closes at once, and calls beyond it wait by rank. That already serves the same conversations as shedding would, and loses nothing if the load ends. The mean rank that it serves then gives the first cutoff.

**The signal** is the round trip to shards' owners, together with the node's own late timers.

| signal | why not alone |
|---|---|
| A call's duration | Fetches, drives and dead hosts make it long |
| How long a call lies in the socket | The reader takes calls faster than they end, so on a core of its own the pile is elsewhere |
| Round trips | A slow or lossy network would narrow the window, and so cause the very overload |
| Late timers | Any loaded machine has them |

**The window opens again when the pile stops growing.** A node works far more cheaply in batches, so a narrow window would slow callers that wait for their answers, and tests on loaded machines, for no gain.

**Where to refuse.** Refusing at the shard's owner was not built. By then the call has paid for its wake-ups, which are most of its cost, and a put may be half done.
Even refusing at the engine's node was too dear, so the node tells the engine its cutoff. The engine refuses those calls itself, and lets their resolves wait up to 50 ms for another call to carry them.

**Sessions' resolves are never shed.** The documented answer to a miss is a truncate, so a shed one would destroy blocks in programs that follow the documents. Their `open` is shed instead.

## Each change by itself

One run each, eight at a time on a machine of 32 cores, with the nodes on one core. That slowed them all: these loads are over four times what a core then bore. The default ran twice with sessions, which shows the noise.
The variants are in the commit "Shed whole conversations in lasting overload".

| 20,000 turns a second, with sessions | good | failed turns | normal after |
|---|---|---|---|
| no window | 872, and none from the tenth second | 7,749 | never |
| window and ranks, but no shedding | 750 | 92,542 | never |
| shedding, with the queue in order of arrival | 233 | 0 | 7.5 s |
| shedding by rank, refused at the node | 913 | 0 | 4 s |
| **the same, refused in the engine** | 1,148, 1,236 | 0 | 3.5 s, 2.5 s |
| with a fixed window of 4, of 16 | 1,187, 1,319 | 0 | 3 s, 4 s |
| with a least window of 8, of 16, instead of 4 | 1,293, 1,074 | 0 | 4.5 s |
| with a round trip slow from 20 ms, from 80 ms, instead of 40 | 918, 999 | 0 | 4.5 s, 5 s |
| with a cutoff that moves three times as fast | 1,288 | 0 | 2 s |

By keys at 6,000, neither "no window" nor "no shedding" ended within a minute. The default had 190 good turns a second and no failed one, and a fixed window of 4 had 298.
A rank drawn anew for each turn was in a round in which the replayers starved, so that comparison is missing.

A fixed window is as good in overload, or better. It lost because it also binds when nothing is wrong: sixteen calls that wait for a drive would hold up all others. The least window is now 6, and the cutoff moves at about the faster rate.

## What limits it

- **The local answer by keys costs about 55 µs**, of about 650 for a whole turn: reading, decoding and comparing 700 keys. A third of all cycles went there at 6,000 turns a second.
  At three times capacity that alone caps goodput at 81%, and at twelve times nothing is left. Queries that send only their new keys would mend it.
  Answering with nothing would too, and was not chosen: it would trade a second of an accelerator for 55 µs.
- **Prompt turns are dearer than queued ones.** With a few calls under way on each node, hardly any messages share a wake-up.
- **The cutoff starts too low**, and takes some seconds to come back. Each rise lets in conversations that first miss.
- **A session's turns wait for each other.** The busiest agents come every 50 ms at these loads, so they are late although they are served.
- **Each conversation that was shed misses once afterwards**, and its put is large. So "normal" means prompt and not shed. Good turns come back only as fast as agents do.

## Harbor by keys, with disks

One run on 32 cores got through its set-up and gave a report. Of 478,871 turns, 50,434 failed and 105,854 were shed, with a median of 40 s and 32 takeovers. 765fa00e gave no report, or failed 121,400 to 302,200.

The nodes took 3,278 µs and 43 messages a turn, so the load is about twice what the machine has, and the replayer was itself 7.7 s late. Nearly all errors were shards silent for 5 s, or calls that the node left unanswered for 30 s.
What stands in the way, by reading and not by experiment:

- An engine there has 41 turns a second, so its pile takes seconds to reach 64 calls, while the whole machine is already behind.
- A call leaves the window after a second. Once round trips take seconds, the window therefore bounds nothing.
- Writes to the drives, hints and the rereading after a takeover pass no gate.
- A put that has been admitted and then times out is `Unconfirmed`, and the replayer repeats it.

A cheaper turn would remove the overload. Short of that, seats should age by the round trip, and background work should yield to the same signal.

## Wrong turns

- The first window had at least 16 seats. With 25 nodes on a core each call then took 200 ms, and a third of the served turns were late.
- Growth first had to be by eight calls each time. With sessions the backlog lies in the engine, and the pile only creeps up to the number of sessions. Two runs never shed, and one failed 9,682 turns.
  Now any new height counts. If all sessions of an engine are waiting within two seconds, it still looks like callers that wait for their answers, and is not shed.
- Tuning on a machine with a load average of 100 was useless: a core's capacity varied threefold from one minute to the next.

## A sweep of the constants

Each is one run at three times capacity, four at a time on a quiet machine of 32 cores. The peaks there were 3,456 good turns a second by keys and 7,800 with sessions.

| good turns a second, and late ones | by keys | with sessions |
|---|---|---|
| as it was | 1,142, 655 | 4,476, 2,855 |
| a least window of 16 instead of 6 | 1,239, 625 | 5,098, 2,903 |
| a round trip is slow from 100 ms instead of 40 | 220, 2,585 | 3,437, 6,119 |
| the cutoff falls from a wait of 250 ms instead of 100 | 1,133, 690 | 4,377, 3,454 |
| it creeps up four times as fast | 1,350, 662 | 4,726, 2,705 |
| a call is shed after 200 ms instead of 1 s | 1,619, 533 | 4,427, 3,044 |
| that, and a least window of 12 | 1,215, 476 | 4,821, 3,024 |
| that, and shedding begins after 0.75 s instead of 2.25 | 1,210, 302 | 4,429, 1,996 |
| that, a wait of 150 ms and a threefold creep | 1,026, 408 | 4,273, 3,470 |
| the last with a least window of 3 | 1,172, 410 | 3,847, 3,232 |

Runs by keys differ by a third for no visible reason, so the 1,619 is not believed. Only the window was changed, to 12: three pairs with sessions agree that doubling it gains a tenth.

**No constant comes near 90%.** With sessions the nodes serve 95% of the peak, but two fifths of that is late. A session's turns then come every 200 ms on average, and wait for each other.
By keys they serve 57%. The rest of their time goes, by the earlier profile, to the local answers of those that are shed.
The sweep went towards longer queues, and all of that was worse. A slow round trip from 20 ms is the next thing to measure on a quiet machine. On a busy one, runs of it told nothing.

With the window of 12, at 99fbece7, one run each gave 1,482 good turns by keys and 6,163 with sessions. That is 43% and 72% of the 3,455 and 8,543 that the same build gave near capacity.

## Starved nodes that never shed

One run with sessions on a starved machine never shed, and failed 32,060 turns. Starved nodes answer in spurts, and a tick in which no round trip ended counted as one with room.
A quarter of a second of those made the gate forget that calls had been piling up. Now the last verdict stands while the engine has calls under way and no round trip ends.
`overload_is_shed_although_starved_owners_answer_in_spurts` sheds nothing without that. It was found by reading, so that run may have had other causes too.

**It is not the whole fix.** Seed 3 below shed only 7% of its turns, while the others waited for 10 s. Their backlog probably lay in the engine, behind a pile of calls that had stopped growing.
A node cannot tell that from callers that wait for their answers. The engine would have to say how late it is. Shedding any standing pile was not built, since it would fail such callers.

## Shorter queues while shedding

Counting turns for each second showed that over half of the served turns with sessions were late throughout. Round trips settled at 40 ms, so the busiest sessions never caught up.
The earlier sweep had gone only towards longer queues. Once shedding has begun, the window now narrows from round trips of 10 ms, and the cutoff falls from a wait of 10 ms.

These are single runs of `bench/overload.py --by-keys 10500 --sessions 27000` on a machine of 32 cores, in this order. **It grew faster from run to run**, so compare only the last two rows.
Four runs with sessions were lost to a time limit, and the peak was not measured. All rows but the first have the fix above.

| good turns a second | by keys | with sessions |
|---|---|---|
| as it was (the cores waited 34 s for their host) | 708 | |
| the window narrows from 10 ms | 951 | |
| that, with a least window of 6 while shedding | 970 | |
| 10 ms and 6 also before shedding | 1,055 | |
| **the window narrows and the cutoff falls from 10 ms** (kept) | 1,625 | 3,643 |
| the old constants, with ranks by keys from powers of four | 1,146 | 2,945 |

In the burst's last second, those two had 1% and 27% of the served turns late by keys, and 19% and 48% with sessions.

A busy machine did not confirm the gain. These are alternating pairs of a debug build, with the nodes on three cores, at load averages of about 30 to 60. The replayer was up to 2.2 s late.

| old, new | seed 2 | seed 3 | seed 4 |
|---|---|---|---|
| good, of 5,000 by keys | 1,400, 1,304 | 13, 8 | 247, 190 |
| good, of 9,000 with sessions | 2,267, 2,070 | 1,213, 171 | 7, 995 |
| shed, of those | 4,838, 5,026 | 3,026, 645 | 0, 4,520 |
| failed turns, with sessions | 0, 0 | 0, 6 | 922, 0 |

A quiet machine of 32 cores then did confirm it, in five pairs of six. These are b099089b and 03e07d48 in turn, with both forms side by side. No turn failed.

| good turns a second: old, new | seed 51 | seed 52 | seed 53 |
|---|---|---|---|
| of 10,500 by keys | 987, 1,280 | 1,378, 1,602 | 1,440, 1,397 |
| of 27,000 with sessions | 2,363, 3,167 | 3,046, 3,551 | 2,924, 3,276 |

[The work goes on here](sharing-cutoffs.md). Two things were tried and not kept.

- *10 ms before shedding too.* A network with such round trips would have its windows narrowed by any burst.
- *Ranks from powers of four or eight.* A served turn by keys puts 30 to 60 blocks instead of 16, because conversations come back within the cutoff. Powers of four left 40 to 60. Powers of eight gave 22 in one run on the busy machine.
  But conversations with one long prompt would then share a rank until they are up to eight times as long, and be shed all together. An engine that names its conversations has no such cost.
