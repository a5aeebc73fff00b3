# Slow machines

**Problem.** On 128 machines, of which some were slow, 1,152 hosts collapsed in four runs of five without any fault. Detours made up to 152,000 connections a second, and 36,076 turns failed. With detours off, none failed.
[The manual](../docs/feedback.md) lists each reaction's budget as it is now. It has since [run on separate machines](a-second-fleet.md).

## The storm at will

The simulated kernel can give a host one queue for all its packets, which drops none. In `stories/feedback.rs`, three of 24 hosts take 10 ms for each packet while 84 agents take two turns each, and then 2 ms for 20 s.
A second story has them lose half of what they are sent. The figures are the whole cluster's, for seeds 0 to 2.

| | dials at 10 ms | at 2 ms | through a helper | with loss: dials in the first 20 s; 15 s |
|---|---|---|---|---|
| 98f251a8 | 4,849 to 4,965 | 9,118 to 9,207 | 12,000 writes | 1,663 to 2,051 |
| helpers vouch, and a detour is held | 5 to 14 | 760 to 799 | none | 739 to 948 |
| and a link that is silent for a second is dialled | 78 to 97 | 1,184 to 1,276 | none | 730 to 1,214 |

About 760 of the last are streams of repairs: the queues pass 3 s, so the drives' groups replace those hosts. With loss, the next 20 s have 487 to 809 dials. So that case has gained little.
It is the storm that repeats, not the lasting collapse. At this size the leases depose the slow hosts, and 98f251a8 failed no turn at 2 ms either. At 10 ms both fail about ten of 168.

## Detours

A search used to open seven connections, and each helper one more to the slow host. Now it asks over links that exist, and a helper answers yes only if the peer has just answered its ping within 240 ms.
That ping leaves after the asker's stuck bytes did. If all wait in one queue, the asker is answered first, whatever the queue's length. So no threshold tells slow from dead.
Streams had a search of their own, and refusals a third. All now share one.

| option | why not |
|---|---|
| No detours | Dead links [are real](dead-links.md) |
| A longer stall before a search | Any threshold is passed by some queue, and the storm then lengthens that queue |
| A budget of dials alone | It grows with the hosts that notice, and dead links queue behind slow ones |
| Only the peer's neighbours help | Nearly every asker would have to dial them |

**What went wrong.**

- Each question first came with a ping of the helper, and every search asked seven: 28,000 messages in 29 s. Now only a helper that is late is pinged, and from the fifth search on three are asked: 9,000.
- With no new connection at all, a healed partition stayed dead for up to 5 s, until TCP repeated itself. The old searches had hidden that. A story about erasures failed on every seed, and showed it. The cure costs about 550 dials above.
- Only the end that made a detour held it, so the other ended it after a second.

## Repeats

These were added together with the third row above, and are told apart by their kinds of message.

| change | before | after |
|---|---|---|
| An owner sent a slow backup all uncommitted entries at each tick. Now it backs off | 22,000 to 23,300 `Replicate` | 11,800 to 14,200 |
| Each waiting call probed its callee four times a second, and each write pinged. Now they share one ping | 10,500 to 10,800 on the channel of marks | 7,000 to 7,700 |
| A search repeated its question every 100 ms. Now only after a broken link | 29,800 to 32,900 on the channel of fragments | 32,500 to 34,800: no gain here |
| A degraded host gets no new place in a drive group | not measured alone | |

## A time slice for links

A link was read until it was dry, and one poll took 2.1 s under a burst of claims. It now stops between two messages after 2 ms, and waits for a timer.
A mere wake-up would not do: the link's own replies wake it, and the runtime looks at sockets only after 61 polls. The test sends 200 messages that take 1 ms each, and allows ten in one go. The burst of claims was not run again.

## Who sent the `Locate`s

They were 20 of a calm turn's 40 messages, and went mostly to a few hosts. Each use of a session had [the drives asked](bugs/resumed-session-is-never-written-again.md) whether they still had it: eight holders for its own chunks, and eight for its shared prompt.
To spare that, a node pinged all those holders, which needed links to them. But the first look always asked, and so did every look while drives evict.

Now one holder speaks for a group, and in a large cluster nobody is pinged for it. `estuary` on 48 hosts with eight seats, for 30 s, went from **32.3 to 21.6 messages a turn**, in one run of each. The second build also had that day's other changes. `Locate` is now 1.4 of them.
`harbor` on 50 hosts by keys, at three tenths of its load on a starved machine, went from 72.9 to 35.4, with puts that announce less. Upkeep counts threefold there. At full load both builds shed turns, so **the goal of 21 is not shown.**
The price: if only some holders have evicted a chunk, a look may miss that, and a later one finds it. To ask each holder how cold the chunk is there would be exact, and was not built.

## etcd's messages

Each change went to each of 1,152 watches. A watch that starts in the past gets all that it has missed in one message, so a node now closes its watch during a burst.
On a real etcd, one node heard of 600 joins in 42 messages. A start of 300 nodes with drives and 32 seats took **39,000 and 41,000 messages, against 215,000 and 173,000** at 98f251a8, in two pairs on a busy machine.
Its 900 to 1,200 commits and 35 to 40 MB have not changed. A start of 1,152 was not run.
The first attempt took 908: a watch that was dropped stayed open, since its stream of requests never ended. That leak was there before, for each lost watch.

## Hosts that stall

Slow owners kept their seats, although health marks exist. By reading, both the suspicion and the examination asked whether *most* exchanges were late, and a host that stalls a third of the time is mostly prompt.
Both now go by the time waited. The verdict is still relative, eight times the others' mean, and one member in eight is marked at most.
In `stories/gray.rs`, a host that pauses for 120 ms three times a second loses its shards, and no other host's turn then takes 30 ms. Nobody is marked when all are starved. The old rule was not run on that story.

**A rhythm hid from the probes.** In a later story, one of 24 hosts pauses for 0.2 s twice a second, and it was not marked in 20 s. By reading, complaints come as a stall ends, and probes every 250 ms then all fall between the stalls.
The table has the share of other hosts' turns over 50 ms, in virtual time, for each 5 s.

| | 0 s | 5 s | 10 s | 15 s |
|---|---|---|---|---|
| one probe a round: sessions, seed 0 | 3.0% | 2.2% | 2.0% | 2.8% |
| rounds of random length: three of four runs | 2.8 to 4.5% | 0 | 0 | 0.2% |
| the fourth | 4.5% | 4.5% | 3.3% | 0.2% |
| **two probes a round, of which the longer counts** | 2.6 to 4.3% | 0 | 0 | 0.2% |

The last row is of four runs: sessions and keys, with two seeds. Random rounds left each verdict to chance, and failed the earlier story too.

## Three racks

With 72 racks, one shard had both backups on the one slow machine, which made 76% of that run's tail. The second backup is now sought outside the racks of both the owner and the first.
