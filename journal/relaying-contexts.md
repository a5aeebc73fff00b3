# Relaying contexts

## The problem

In `samples`, twelve hosts continue one long prompt at once. All pulled it from its home, whose link carried twelve copies. The tail was 3,596 ms against a floor of 321.
The aim was 1.5 times the floor.

## The rule

A source remembers who asked it for each chunk, for as long as that fetch should take. It serves the first, and refers each later one to the one before it. That makes a broadcast chain.
The receiver asks its *forwarder*, which offers each chunk as its own transfer begins, and then sends each block as soon as it has verified it. All of this is in `store::peer`, so it serves forks, reads and keys alike.

Only a turn's fetch of some size takes part: 8 MiB for each lane that it takes to fill the link. A lone receiver sends and gets the same messages as before.

| if the forwarder | the receiver goes back to the source |
|---|---|
| is gone, has given up or has no memory | at once |
| does not answer pings | after 50 ms |
| answers, but completes no chunk | after 200 ms, and four chunks' time for each hop |

The referral comes with the source's description, so going back takes no further question. Nodes further down wait longer, so that they stay in the chain.

**No cycle.** A source refers only to earlier askers, and serves one that asks twice. A node with several sources waits for any of its forwarders, so it needs only one chain to move. A pull waits only for
the transfer that it was offered, which is older than it. The timeout ends what these arguments miss, such as a source that lies.

## What was tried

The machine was shared, with a load of 100 to 290 on 32 cores. A shaped link needs its threads to wake within half a millisecond, so `samples` itself measured mostly the machine. We therefore also ran one
prompt of 96 MiB to twelve hosts on links of 12.5 MB/s, which is 25 times slower than `samples` and has the same chunks. Its floor is 8,053 ms, and a packed copy takes 6,110. Each figure is one run.

| on slow links | slowest host, ms | of the floor | a hop, ms |
|---|---|---|---|
| all pull from the home | over 30,000: every call timed out | | |
| whole chunks, three lanes from a forwarder | 13,070 | 1.62 | 630 |
| whole chunks, two lanes | 11,118 | 1.38 | 460 |
| whole chunks, one lane | 10,046 | 1.25 | 360 |
| **blocks as they are verified, three lanes** | **6,675** | **0.83** | 50 |
| the same, by keys | 6,586 | 0.82 | 45 |
| the same, by keys, at twice the load | 8,166 | 1.01 | 180 |
| the same, incompressible | 9,099 | 1.13 | 80 |
| the same, the fifth host killed after 3 s | 10,896 | 1.35 | |
| the same, the fifth host paused | 10,856 | 1.35 | |

Chunks that share a link all arrive late, and every hop adds that delay. Our first answer was one lane from a forwarder, which is enough on paper. On the real links it was the worst of the three, because a lone thread
that wakes late leaves the link idle. The first 10 s of `samples`, with a floor of 253 ms, gave 839, 783 and 754 ms for one, two and three lanes, at a load of about 130. Passing on blocks keeps three lanes and takes the chunk's size out of the hop.

After a fault the home feeds two chains, each at half its rate. We did not splice the chain, which would need the source to know who is still alive.

**`samples` reached the aim in the calmest run of each kind, and in no other.** Its tail follows the machine's load. These are all the runs, on seed 1. The replayer put the floor at 373 ms in nearly all of them.

| `samples`, forwarding blocks | load at the end | the replayer's lag, ms | tail, ms |
|---|---|---|---|
| **sessions** | 32 | 2 | **406** |
| sessions | 34 | 3 | 680 |
| sessions, four runs | 58 to 83 | 8 to 38 | 735, 1,066, 1,350, 1,574 |
| sessions | 158 | 37 | 2,854 |
| **by keys** | 47 | 8 | **469** |
| by keys, two runs | 84 to 87 | 12 to 32 | 1,429, 1,607 |
| by keys | 174 | 1,699 | 7,357 |

The runs in bold sent 22 and 25 GB, where the prompts take 15. The rest is probably spare copies, which are made only on an idle machine.

With eight forwarders killed or paused in mid-transfer and every byte verified, no block was wrong, no turn failed, and no bystander missed a block.

Not built: a swarm in which receivers ask in different orders, and one long pull for each hop. The first needs everybody to know who has what. The second reserves a whole context's memory at once, and still pays a chunk's time for each hop.

On a quiet machine, seeds 1 and 2 of `samples` then had tails of 309 and 247 ms, against floors of 373 and 292.

## On separate machines

`samples --shrink 4` on 24 machines had tails of 937, 949 and 942 ms, whatever the seed's floor. The large prompts were fine. The slowest turns were those of prompts just under 8 MiB, which formed no chain,
and twelve copies of that take 0.95 s at 78 MB/s. A size was the wrong measure. Now any fetch that takes over 20 ms of a link of known rate takes part, and the tails are 386, 322 and 314 ms.

## Why it is not the weights' code

Both are broadcast chains, and they share the streams, the shaper and the packing. Weights have a tracker that places hundreds of hosts in stripes and mends the chain, over seconds, as background traffic. A turn cannot wait for a tracker's round, and
its source already hears from every receiver. Weights also arrive in a flat extent under BLAKE3, and blocks in a draft under their versions.

## What is left

- A context that is only on disk is read by each receiver for itself. A source refers only for chunks that it has in memory.
- A forwarder copies what it sends, once, so that a draft can be freed without waiting for a reader.
- A link without `link_rate` is taken to carry 10 Gbit/s, and with 12 lanes only fetches of 96 MiB or more form chains. Neither number has been measured.
