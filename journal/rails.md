# Several cards

A host has four or eight network cards. A node had one address, so over TCP it filled one.

| how peers learn the other addresses | |
|---|---|
| The member's record in etcd | A stored field, in every node's watch, for something that only streams need |
| **The answer to a stream's greeting** | Nothing stored. The first streams to a peer all take the first card |

| what is spread | |
|---|---|
| Whole fetches, each on one card | The slowest turns are single fetches, which would gain nothing |
| **Streams, each on the least used card** | Fetches, fragments and weights all gain, and none knows of it |

Cards pair up by their places in the list, as in a network with a switch for each rail. A stream on a further card is greeted before it is used, and any failure there only rests that card for that peer.
So a wrong address, or another node's, never passes for a peer's death.

Each stream has its own thread at both ends already. Threads and memory near a card were not built: no machine with two NUMA nodes was at hand, and an arena in parts would change the allocator and eviction.

## Result

The first 8 s of `turns-capped`, seeds 4101 to 4103, on a quiet machine of 32 cores, in turn. The cards are capped addresses on loopback, and no real one was tried.

| | `tail_ms` | floor |
|---|---|---|
| one card, before | 417, 382, 508 | 342, 273, 482 |
| `--set links=4` | 94, 75, 132 | 85, 68, 121 |

That is 0.20 to 0.26 of one card. It includes what [the order of fetches](oldest-fetch-first.md) gains.
