# Backing off from dead hosts

**Problem.** With an eighth of 128 racks dead, [a turn cost 109 messages](a-second-fleet.md), 25 of them searches for helpers, and the fleet dialled 17,700 links a second.
Each reaction had a budget, but none of them shrank with the time for which a host had been dead.

## What is built

| rule | before |
|---|---|
| Once a peer has refused for 8 s, a refusal stands for a third of the further time, up to 16 s. Callers are told `Refused` as before | A dial for each message, up to ten a second |
| So does a search that has found no helper | A search every 2 s |
| Only its watcher seeks a helper for a member that is marked silent | Every node that sent it anything asked seven |
| A silent shard's requests are repeated, and its backups asked, after a quarter of the outage beyond 32 leases, up to as long | After two leases, and four |
| Copies are not asked about while their shard is down | Four tasks for each such shard polled every 20 ms |

Anything that arrives from the peer ends the first two pauses, and a restarted node is another peer. A node remembers a refusal for half of its shard's silence, from 1 to 12 s, or until that host is heard, so a stranded shard still counts as that between two tries.

## Figures

`stories/dead_hosts.rs` has 32 hosts with drives and 12 seats, and 448 turns in each 16 s. Four hosts die, among them an owner and its backup. These are counts of seed 0, for all rules together.
Messages to a host that refuses never leave, and are not counted.

| in 16 s | calm | killed: from 0 s | from 32 s | without power: from 0 s | from 32 s |
|---|---|---|---|---|---|
| searches' messages, before | 0 | 9,333 | 4,005 | 9,375 | 3,905 |
| now | 0 | 5,357 | **254** | 5,933 | **361** |
| questions to backups, before | 0 | 3,790 | 1,406 | 7,099 | 1,412 |
| now | 0 | 3,780 | **288** | 7,099 | **312** |
| dials, before | 0 | 4,785 | 2,881 | 1,541 | 349 |
| now | 0 | 3,681 | **159** | 1,524 | 329 |
| wake-ups, before | 57,795 | 131,868 | 89,727 | 120,873 | 96,206 |
| now | 57,795 | 117,723 | 64,136 | 115,607 | 72,663 |
| all messages, before | 31,188 | 62,026 | 34,735 | 67,152 | 36,019 |
| now | 31,188 | 57,399 | 28,982 | 63,731 | 31,292 |

The calm column has four more hosts that send. It has since [run on a fleet](a-third-fleet.md).

## The price

The first form backed off from the first failure, and had 1,977 dials in the first 16 s after a kill. But links must be back within 1.5 s of a short fault, so nothing changes for the first 8 s.

A longer fault that ends without a word from the other side is noticed later. Behind a firewall that resets connections, the two pauses can add up to two thirds of the outage, and 26 s at most.
A host that returns but needs a detour waits for up to a third. One that was paused, or whose packets were dropped, is found as soon as before: a connection or a dial is always waiting for it.

## Left

- The first 16 s still cost about twice the calm messages. Over half of the extra is repair, and much of the rest the first seconds' questions to backups.
- A forwarder tells every publisher of each parcel that a silent owner has not taken. By reading, that is the 2,000 further messages about keys without power.
- A host without power is dialled once in 4 s by each node that has a request open there.
