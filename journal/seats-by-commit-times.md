# Seats by commit times

**Problem.** With 1,152 hosts on 128 machines, at 79ff7620, the slowest 1% of turns took 410 ms, and 76% of that was waits for an owner. Six machines had lost about half of their cores. The [marks for degraded hosts](gray-failures.md) did little:

- They came 10 to 40 s late. A caller meets a given owner once in ten seconds, and needs three late exchanges to complain. Eight probes must then be eight times as slow as others'.
- Each was lifted after 12 to 18 s.
- The seat then went to another host on the same slow machine, since its rack had the fewest seats.

## What is built

Each owner there has over a hundred commits a second, and their callers have timed them all. So a node's report to the coordinator now has a count and a sum for each owner that it has called.
That gives a matrix. A column measures an owner, and a row measures a caller, which needs no seat for that.

| rule | why |
|---|---|
| An owner is slow at 2.5 times the median owner's mean, and 4 ms more | Nobody is slow when all are, and fractions of a millisecond move nothing |
| In three measurements of five, each of at least a second and twelve commits | One stall falls into two at most |
| A mean leaves out the peer that took longest in all | A busy session on a slow host always calls the same owner |
| An eighth of the seats in 30 s, and only if a host is there to take each | Every node asks a new owner about its sessions |
| A seat goes to a host whose row is within 1.25 times the median, in a rack without a slow host | The next host of a slow machine is no better |

The slow owner just counts as having no seat, so the policy `shards` hands its shards over in the orderly way, with their hints. That is one handover, where a mark causes a takeover and then a second.
Nothing is written to etcd but the shards' records. A new coordinator knows no past verdicts, and measures again.

| option | why not |
|---|---|
| Make the examination more sensitive | Eight probes cannot tell a mean of 25 ms from one of 9 with heavy tails. Hundreds of commits can |
| Mark all slow hosts in etcd | Each mark goes to every node, and most slow hosts have no seat to lose |
| Hold a mark twice as long each time | It still leaves the first seat on the next slow host |
| The same in small clusters | All their hosts have seats, and one that has lost its shards without a mark is taken for silent |

**Cost.** About 25 bytes in a report for each owner called. A host without named sessions used to report every ten seconds, and now does so once it has twelve commits: at most a sixth of a message for each.

## Figures

`stories/slow_owners.rs` has 18 hosts in six racks, with six seats. One whole rack and four other hosts send everything 7 ms late, which is too little for a mark.
Before, the seat stayed for all 20 s. Now it has left within 10 s, for a sound host, and no sound host's turn takes 7 ms from then on. No seat moves for one slow path, one stall of 200 ms, or when all hosts are starved.

At full size, in [one run on other machines](a-second-fleet.md), no owner made over 10 ms of the tail, where one had made 61. The tail itself rose to 989 ms, of which 80% was turns on one starved machine's own hosts.
