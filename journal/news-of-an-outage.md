# News of an outage

**Problem.** When an eighth of 128 racks died, five groups lost their quorum, and 4% of all turns failed from then on. That replayer opened and appended by itself.
The client's turn already [fell back](turns-without-a-quorum.md), so the guess was that nothing was left to do. No turn fails, but a story showed two other costs.

- **Each node found each dead shard by waiting.** A host that has lost power refuses no connection. So the first turn of every pair of node and shard waited a second, and a fleet has 23,000 such pairs for five groups. Every later question to the dead members waited 250 ms.
- **What a turn had stored was often lost to other hosts.** Each such turn begins a chain, which is found through the owner of its first key. If that shard is down too, a new host misses the chain and all after it, and stores them again under the same first key.

## What is built

1. An owner that has waited a second for another, and has heard nothing at all from it, tells every member. Each then keeps a request open at that owner's shards. Its own wait decides, as before, so a false report costs four commits a node and no answer.
2. Such an owner *seems dead*. Questions that a turn can do without give a host that seems dead 100 ms once, and then 3 ms. The owner's wards go to the next owner, and forks fail at once.
3. A chain whose first key's shard is down takes the next of the four names that follow from that key. A lookup that gets no current answer asks for that name too.

No token is issued, and no record changes. The shard stays down until its hosts return or are forgotten.

## Figures

These are from a first form of `stories/outages.rs`, in virtual time: 16 hosts, eight seats, and twelve agents in the dead owner's shards. They take 16 turns each, from 20 s after the fault, and change hosts six times. Seed 0.

| | before: at home | on a new host | missed blocks | now: at home | on a new host | missed |
|---|---|---|---|---|---|---|
| the two hosts lose power | 22 ms to 2.1 s | up to 2.8 s | 800 | 22 to 27 ms | up to 120 ms | 0 |
| they are killed | 22 to 340 ms | up to 980 ms | 608 | 22 to 27 ms | up to 67 ms | 0 |

20 ms of each is the client's first question whether the shard is down. The 120 ms are a dead holder of blocks, which a fetch waits for 0.1 s. The story's bound was first 100 ms, and became 200 for that.

## Options

| option | why not |
|---|---|
| Begin the shard anew | Silence would issue a token |
| Mark the owner in etcd | Two wrong marks in a partition would have turns fall back beside a shard that answers. Repairs of weights also go by that mark, and somebody must lift it |
| The surviving backup answers that it cannot seal | Each node still waits 150 ms for its first question, and a whole group may be dead |
| Believe the report, without a second of one's own | It saves a third of the first two seconds' waits, and ends the rule that a turn falls back only after a silent second |
| Tell the stand-in's owner of the put | That word lasts 3 to 6 s. A chain's name lasts |

**What went wrong.** At first every stalled request raised a suspicion. A node whose own link was 2.5 s late then asked all 16 owners' shards, and `congestion.rs` counted 491 questions where it allows 400. A node now finds one suspect a second at most.

## What is left

- Turns in the first two seconds still wait up to a second. An owner that no other owner calls is not reported.
- The open requests are repeated every 0.6 s, and helpers are still sought for the dead. [At full size](a-second-fleet.md) those were about 5 and 25 messages a turn, beside 6 questions to backups and 17,700 dials a second. They [have since backed off](backing-off-from-the-dead.md).
- A node that starts during an outage finds it by waiting.
- Each fallen-back turn adds a chain, so a change of host takes a round of lookups for every 256 keys that were stored meanwhile.
- Without any member of the group, a session's earlier blocks are found only on a host that has its copy.
