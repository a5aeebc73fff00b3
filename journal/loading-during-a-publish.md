# Loading during a publish

**Problem.** In `training`, four trainers publish a quarter each, and 48 hosts take a quarter each. A quarter takes 5.5 s over a link.
The second copy crossed the link first and the rollout afterwards, so no step could take less than twice that.

Starting the rollout early is not enough, as counting each link's copies shows:

| who is the second holder | busiest link |
|---|---|
| Any host, while replicas take from the trainer | The trainer sends 2 |
| Any host, and it feeds the replicas | It receives 2, three times in four, since it wants another quarter |
| The next trainer, which feeds the replicas | Each trainer sends 2 |
| **A replica of the same part, which saves from its memory** | 1. Chosen |

So the publisher must know who waits. Records with one holder in etcd would tell the replicas, but not the publisher, and each would make every replica read the upload.
Instead a waiting node signs up where the writers meet. The publisher shows it each placement group after the first receipt, and the answer says whether it takes all of it.

Each group is a fan-out of its own. In the version's one fan-out, a replica whose later shards had no holder yet would count as stranded, and the rows would fall apart into a chain.

Nothing here is trusted. The call ends with an ordinary open of the saved version, which finds shards by their hashes. The second holder gives an ordinary receipt, and fetches for itself if the load stalls for 2 s.

## Beside a broadcast

`engines/broadcast.py --replicas 4` moves 256 MiB of bf16 over the loopback, with no cap. This is a development build under a load average of 80, and five alternating rounds.

| | median | range |
|---|---|---|
| `torch.distributed.broadcast`, by gloo | 0.91 s | 0.79 to 1.01 |
| a whole version | 2.85 s | 2.16 to 3.24 |
| a step of 2% | 1.40 s | 1.36 to 1.67 |

Where the link is free, the broadcast wins, even against a delta. It saves nothing and hashes nothing, while a publish does both on two disks, and each replica hashes all that it rebuilds.

**Left.** Where no replica wants a whole group, or racks rule those out, the trainer sends two copies. `rollout` and the engines' checkouts do not take a part by themselves.

**Tests.** The stories in `upcoming`.
