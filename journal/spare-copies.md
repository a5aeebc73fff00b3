# Spare copies

## The problem

On the baseline, 45 to 51 ms of the 51 to 59 ms tail of `turns` was the fetch, which already ran at what the machine's memory carries (see
`the-slowest-turns.md`). So the tail could fall only by fetching less. And `failover` missed 0.095% of its blocks, twice the goal, because most
of a dead host's sessions had no other copy. Meanwhile a third of all memory held copies that earlier homes had happened to leave behind.

## Choosing a rule on paper

A script replayed `turns` against a model of each host's memory, and reported what the slowest 1% of turns lack.

| rule | MB lacking, seeds 1, 2, 3 | GB/s in the background |
|---|---|---|
| keep nothing after a session leaves | 908, 852, 901 | 0 |
| keep what is left behind, least recently used first (the baseline) | 870, 771, 822 | 0 |
| the same, evicting by rate times size squared | 834, 754, 776 | 0 |
| **every host keeps all but the last L bytes of every session, L as low as memory allows** | 693, 553, 597 | 3.4 |
| the same, with a lower L for faster sessions | 650, 538, 592 | 4.1 |

The first guess was that smarter eviction would do. It is worth 4%: a session changes host only about four times, so it rarely returns. Only copies made *ahead* help, and they
must go everywhere, since the router's choice cannot be known. Weighting by rate added 3% here, and was at first left out: see "Faster sessions" below.

Each byte saved costs one byte on every other host. So heads are kept only in clusters of up to 16, and only of sessions that take more than 20 ms to fetch. What memory is left goes to
one whole *standby* of each session, which is what a large cluster gets. The former home is asked first, since it has the bytes.

## On real processes

All on a quiet machine of 32 vCPUs. `--spare-copies never` is the other side, and stays as a setting.

| `turns` | `tail_ms` | `p50_ms` | nodes' cores | sent |
|---|---|---|---|---|
| baseline, seeds 1 to 3 | 51.3, 59.2, 56.2 | 2.4 to 3.1 | 1.7 | 2.7 GB/s |
| first version (6b68213), alternately | 49.9, 56.9, 51.5 | 3.5 to 4.0 | 3.9 | 6.4 GB/s |
| seed 1, first 40 s: never | 59.6 (61.2 on another machine) | 2.4 | 1.7 | 2.8 GB/s |
| standbys only | 58.0 | 3.5 | 4.1 | 8.5 GB/s |
| heads of sessions over 700 MB, and standbys | 55.4 | 3.6 | 4.4 | 8.6 GB/s |
| **heads and standbys (e5298cc)** | 51.5 (59.3 one commit earlier, on that other machine) | 3.5 | 4.0 | 7.6 GB/s |
| the same, fetching only under 4 runnable threads instead of 8 | 52.0 | 3.3 | 3.5 | 6.5 GB/s |

The largest tenth of fetches shrank from 857 to 685 MB, and the tail by 3 to 14%. That is less than the model's 28%, and no more than runs differ from one another. A third of the slowest turns
fall in the first five seconds, before the heads have spread, and on one machine background copies share the memory bus with the turns that they are meant to help. On `turns-capped` (seed 1, 30 s)
the tail fell from 485 to 428 ms, against a floor of 358.

On eight separate machines with capped links, the first version gave nothing: 1.51 times the floor against 1.53, for 2.5 times the bytes, and one seed missed 245 blocks
(`runs-on-separate-machines.md`). That was before the fixes below, and has not been repeated. The last of them may explain the misses, since a spare that was being topped up could not be evicted and an idle session went instead.

| `failover`, seed 1 | `miss_ratio` |
|---|---|
| no spares | 0.00095 |
| standbys, dropped whenever a host's budget shrinks | 0.00096 |
| with 16 lanes and the quicker miss, otherwise the same | 0.00061 |
| **a standby is dropped only once its home agrees** | 0.00054 over the first 50 s, which hold both host faults: 0.00039 of the whole trace |

The final code has 0.00064, 0.00041 and 0.00053 on seeds 1 to 3, so the last row was a lucky run and the goal of 0.0005 is just missed. Memory has room for standbys of about three quarters of the blocks.
On `turns` the final code has 49.4, 45.9 and 45.7 ms against the baseline's 56.3, 54.1 and 58.5, alternately; that includes changes other than spares. The two middle rows differ by more than their code does: which host is paused depends on the run's salt.

**The costs:** a millisecond on the median turn, twice the nodes' processor time, and 2.5 times the traffic. There is none in hit ratio, since spares take only memory that nothing else claims and are evicted first.
We keep them on because the slowest turns and the misses are what users feel. Where processors or links are short, they hold back by themselves.

## Faster sessions

The same model, over six seeds, with a session's level divided by a power of its pace:

| rule | MiB lacking in the slowest 1% | GB/s in the background |
|---|---|---|
| one level for all | 620 | 3.6 |
| power 0.15, **0.3**, 0.5 | 590, **581**, 581 | 4.3, 4.8, 5.5 |
| whole heads above a fixed level for the fastest sessions, and none for the rest | 543 at the best level | 5.6 |
| the same, with the level set to 0.8 of the common one | 571 | 4.9 |

The last two aim exactly at the slowest 1%, and give up on slow giants: the largest fetch grows from 790 to 1,120 MiB. We took the power, at 0.35. A node estimates a pace from the offers that it gets, and counts time in offers,
so it needs no clock. On real processes (first 20 s of seeds 1 and 2, one run each) the tail fell from 32.6 and 32.0 ms to 30.2 and 29.3, for a tenth more traffic and 0.3 cores.

Writing it showed a leak. Nobody tells a node that a session was freed unless it holds some of it, so offers that it never took up stayed for ever. They now lapse.

## Too little memory for every standby

`failover` missed 0.00045, 0.00060 and 0.00052 at cbbb8a2, and 0.00101, 0.00073 and 0.00044 at b06c456. We suspected 9508f97 and 56b2e8a. **It was chance, as far as we can tell:** nine runs of one
binary that has both gave 0.00036 to 0.00098, and its standbys filled the memory that there was for them.

All of this section is from 18 cores of a machine that was shared and overloaded, with two clusters running at once, so trust its counts and not its times. It needed `--spare-copies always`.
The default never found a lull there, and missed 0.0011, as with no spares. That is worth knowing: **a machine that is always busy has few standbys.**

A throwaway patch had each node log its copies twice a second. Sessions have 54,000 blocks of their own, and there is room for 39,000 more, or 33,000 while a host is down. So a quarter or more have no standby, and nearly every miss is
such a session, lost whole. They were the large ones, which fit no gap. A fault thus cost 5 to 10 sessions of up to 500 blocks, and the luck of that draw was most of the figure.

| seed 1, first 38 s, one run each | a host's blocks without a copy: mean, deviation | missed | sent, GB |
|---|---|---|---|
| standbys by seniority | 959, 528 | 2,735 | 142 |
| the same, keeping those of failed homes (as do all below) | 946, 518 | 2,787 | 137 |
| the largest first, in classes of a factor of two | 896, 371 | 1,652 | 185 |
| the same, with slack of 1% instead of 3% | 884, 356 | 2,053 | 194 |
| that, with finer classes | 879, 368 | 1,694 | 217 |
| the largest first, and one that is here counts double | 907, 343 | 2,043 | 154 |
| or fourfold | 918, 357 | 2,002 | 137 |
| fourfold, with slack of 1% | 867, 335 | 2,107 | 144 |
| fourfold, and one that is here may use 2% of the slack | 900, 335 | 1,705 | 117 |
| double, and 3% | 900, 376 | 1,277 | 123 |
| sixteenfold, and 3% | 898, 373 | 2,667 | 111 |

The second column rests on hundreds of samples and the third on two. We took **double, and 2%** (4a3f8dd), so that a top-up still finds room. Then whole runs, old and new at the same time:

| `miss_ratio`, three runs each | seed 1 | seed 2 | seed 3 | mean | sent, GB |
|---|---|---|---|---|---|
| before | 0.00067, 0.00051, 0.00057 | 0.00043, 0.00036, 0.00048 | 0.00047, 0.00097, 0.00098 | 0.00060 | 262 to 298 |
| **after** | 0.00047, 0.00034, 0.00044 | 0.00039, **0.00065**, 0.00048 | 0.00030, 0.00028, 0.00034 | 0.00041 | 246 to 275 |

That flatters it. Over all hosts and moments, the blocks without a copy fell by only 2 to 3%, and their deviation by a sixth to a third. By those samples, faults on other hosts or at other times would still exceed the goal
one time in five on seed 1, and about half of the time on the others. About twice as many sessions now miss something, each less. `turns` (first 25 s, seeds 1 and 2, alternately) had 42.3 and 30.4 ms before and 32.2 and 27.0 after, which shows only that it is no worse.
The last run of seed 3 had a `tail_ms` of 2,353: the restarted host took up to 5 s over fetches and 0.7 s over appends. We suspect page faults on that machine, and did not establish it.

Reading found a bug too. A standby whose top-up failed was forgotten, and so was evicted first, although a crash of its home is just what makes a top-up fail. It now keeps what it has, and a home that has lost its shards moves its standbys to the front at once.
One run each did not show what that gains.

- Preferring fast sessions would gain about 5%, by the traces: nine in ten of even the slowest take a turn before a fault has ended. It was not built.
- Only more copies for each byte can lower the mean by much, such as parity across several homes. That is reasoned, and was not built.

## What went wrong

- **Idle on average is not idle.** The first version fetched whenever the machine had been half idle over the last 100 ms. Appends in the tail went from 4.3 to 6.5 ms, and its gain was within the noise. It now looks at the
  number of runnable threads before each step of 16 MB (dfa59c6).
- **Standbys at first bought nothing.** A host's budget swings by half within seconds as sessions come and go, so standbys change places all the time. That is harmless while the home lives, since it finds another. After a crash
  the copy was dropped just the same, before the session's next turn, and it was also the first to be evicted, being the one least recently topped up. Now a home that does not answer moves its standbys to the front.
- **A spare could fail a turn.** A top-up pinned its whole copy, and on a starved machine a test's append got `Full`. Top-ups now pin nothing, and a reservation waits up to 200 ms for transfers in flight.

## Deciding again, with disks

A node with a cache disk makes no spare copies unless it is told to: its stripes cover a crash, and `workday` leaves no memory idle. Without disks, the guess was that heads were the dear part and could go, since a large
cluster never has them. They were removed in 801a518 and put back in 496a2a3. Three seeds each, one run a seed.

| | heads and standbys | standbys only | no spares |
|---|---|---|---|
| `turns`, `tail_ms`, alternately on 32 quiet cores. The first column is 771ca8f | 32.4, 29.4, 29.3 | 39.8, 35.0, 37.4 | |
| sent, GB | 518, 498, 486 | 552, 574, 556 | |
| `turns-capped --shrink 8`, `tail_ms`, on machines of 8 cores | 424, 407, 395 | 497, 422, 495 | 503, 418, 483 |
| sent, GB | 62, 55, 57 | 65, 68, 66 | 22, 21, 20 |
| the same load on each of 64 hosts, shrunk by 64, `tail_ms` | no heads at this size | 589, 669, 519 | 596, 666, 532 |
| sent, GB | | 46, 41, 50 | 25, 25, 22 |

The guess was wrong on both counts. Heads take a seventh to a fifth off the tail, and removing them saved no traffic: standbys took the memory, and sent as much. Standbys do nothing for the tail at either size.
They are there for `failover`, which missed 0.00049, 0.00079 and 0.00055 with standbys alone (shrunk by 2), against 0.00095 with none.

So the traffic to cut is that of standbys. One for each session should cost about what is appended, and they cost three to four times that, probably because they change places as budgets swing.

## One standby, at a limited rate

`turns` sent 500 GB. Turns themselves need 165, and the goal was at most 282. So about one copy of what is appended (100 GB) could be afforded, and heads alone took twice that.

A script replayed the traces against a model of each host's memory. It counted the blocks of a host that have no second copy in `failover`, where memory alone puts the least at 830.
The former home is the standby in every row, any prefix counts, and turns evict standby copies from their ends.

| on paper | blocks without a copy | standbys' GB in `turns` |
|---|---|---|
| a standby fetches nothing | 1,806 | 0 |
| it fetches as much as is appended | 1,118 | 104 |
| no limit | 979 | 158 |
| 200 MB/s for each node | 957 | 83 |
| **the same, and a full node hands back a copy that is under a third done** | **886** | **86** |
| the same, under nine tenths | 919 | 95 |
| the row in bold, evicting the copy that is least behind first | 891, and a fifth less deviation | 85 |

The guess that standbys could be written once was wrong. With memory full, every move evicts about a session's worth of copies on the new home, and frees as much elsewhere. Keeping memory full therefore costs what moves
cost, whatever the placement. A limit on the rate is the only bound, and 200 MB/s is more than `failover` needs and less than `turns` would take. The last row was not built, because it needs its own order of eviction.

663174f replaced heads, levels, paces, precedence and grace with that rule. It also dropped the wait for an idle machine: the rate bounds the cost, and a host whose engines spin is never idle.

| `failover` at full size, on machines of 8 cores | `miss_ratio` of seeds 1; 2; 3, in millionths | mean | sent, GB |
|---|---|---|---|
| before | 640; 820; 800 | 750 | 278 to 306 |
| 663174f | 540, 400; 470, 420; 430, 490 | 460 | 219 to 232 |
| a full node waits for the next append before it declines | 500, 540, 460; 440, 460, 400; 470, 440, 360 | 450 | 218 to 232 |
| the first append after a move settles the standby, however small it is | 480, 370, 390; 440, 570, 420; 480, 510, 430 | 450 | 202 to 216 |
| the same at 400 MB/s | 440; 350; 390 | 390 | 222 to 235 |
| **200 MB/s, of which two seconds can be saved up** | 350, 410, 430, 600; 370, 490, 470, 550; 450, 590, 350, 470 | **460** | 220 to 238 |

The later steps cannot be told apart by their misses, which depend on the host that is paused. Logs of each node's copies, one run a seed, showed that the memory which could have held standbys and did not fell from about 200 blocks a host to 130.
Nodes have room for 2,500. **One run in four still misses the goal of 0.0005**, and only more memory or parity across homes would change that by much.

Heads were worth 9 to 22% of the tail of `turns-capped` on 8 hosts, and nothing on 64, where they could not be made. [Another order of fetches](fetch.md#the-order-of-long-fetches) won back a third of that, at any size.
