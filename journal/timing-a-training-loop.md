# Timing a training loop

`training` had never run on a quiet machine. These runs are on one of 32 cores, with three seeds each, and the trace cut after 30 to 50 s. No block was wrong or missed, and no turn failed.
The first column has other seeds than the last two. A quarter of the model takes 5.5 s over a link.

| | 03e07d48 | with both fixes below | and both that were taken back | goal |
|---|---|---|---|---|
| a step of 2%, s | 1.36 to 1.73 | 0.85 to 1.13 | 0.87 to 1.14 | 1 |
| its slowest turns, ms | 160 to 231 | 149 to 190 | 132 to 240 | |
| over those before it | 1.5 to 2.9 | 1.4 to 2.8 | 1.3 to 3.8 | 1.2 |
| the first step, 4 s into the load of its base, s | 8.6 to 9.2 | 4.3 to 6.9 | 5.3 to 5.6 | |
| that load, s | not printed | 8.3 to 10.9 | 9.3 to 9.6 | |
| a full publish to the last replica, over the limit | 1.42, 1.40, 1.20 | not run | 1.52, 1.28, 1.49 | 1.4 |
| its slowest turns, over those before | 0.5 to 0.8 | not run | 0.8 to 1.0 | 1.2 |

"Those before" include the turns of earlier steps, which flatters the later rollouts. None of the four changes is on the path of a full publish that replicas wait for.

## One host held every writer's second copy

The load of the first version had a host send 0.6 models, and a profile of a step showed one host hashing alone for its last half.
Second holders were ranked by a seed of the upload, to keep a version on few pairs. Unless replicas were waiting, all four writers therefore chose the same host.
Deltas stay with their base, so at each step 32 MB of patches crossed that one link, which takes 0.66 s.

Each writer's host makes a pair of its own whoever its partner is, so the common seed bought nothing for the first 32 GiB of each. The seed now includes the writer's host.
This alone is the gain in the first row, since those steps have their bases. Two writers may still draw the same host.

## A base that was still arriving did not count

A shard was rebuilt only from a base that was whole when the load began. Any other was fetched whole, over the link that was busy with its base.
A rebuild now waits for a base that some load holds, until that load has stood still for 2 s. In all six runs the step then ended within 10 ms of its base.

## Built, and taken back

| change | the guess | outcome |
|---|---|---|
| Rebuilds on threads of niceness 10, and at most `processors` over all loads (8917f668) | Turns wait for a core while 48 hosts rebuild 12 GB at once | The slowest turns were no quicker |
| The first holder takes the patches alone. Then both holders verify the base, and replicas rebuild, at once (36c2fecf) | It saves one holder's pass, about 0.2 s | A mean of 0.96 s against 0.98, within the scatter |

They were measured only together, so one may have hidden the other's gain: the second puts the holders' hashing into the same moment as the rebuilds.
It also added a second way to a receipt, which an unseen gain does not pay for.

## Left

- The slowest turns of a step begin 0.5 to 0.6 s into it, and some lose their time in an open or an append. That fits a machine that is out of cores or of memory bandwidth, which separate hosts would not share. It was not shown.
- A saved version that hosts load by quarters takes 1.5 to 2 times the limit, and some host sends 0.37 to 0.48 models. It was not traced.
- In the slower full publishes some host sent 0.30 to 0.33 models, turns included, and in the quicker ones 0.26. That was not traced either.
