# A backlog of turns

**Problem.** With sessions, overloaded nodes often [shed nothing](sharing-cutoffs.md). At 79ff7620, 25 nodes on one core were offered 5,900 turns a second, about six times what they bore. No turn was shed, and 19,499 failed.
A node sheds only while its pile of calls keeps growing, and that stops at one call for each session. The rest of the backlog is in the engine.

## What was tried

1. **Count a standing pile as growth while turns ask whether their shard is down.** Its story passed, and on real processes it shed nothing. By reading: many calls lie in the socket or are resolves, so the gate sees under 64. And an engine with 200 calls asks only after 300 ms.
2. **The engine counts.** From 64 turns that wait for an open or an append, each further one tells the node their number. That is a backlog if they take over 125 ms to pass, are over half of their peak, and round trips queue. It counts as growth, and narrows the window from round trips of 10 ms. This is built.

Only turns count, so plain calls that wait for their answers are still never shed by their own node. The price: a program with over 64 turns always under way on overloaded nodes is shed, although it would have waited.

## Figures

`bench/overload.py` with 8 hosts and 330 ordinary turns a second, with sessions and the nodes on one core. These are single runs of debug builds at **load averages of 90 to 210**, and the replayer was up to 2.9 s late.
The earlier build also lacks half an hour of other changes. So the counts of shed and failed turns say more than the good ones.

| offered a second | seed | build | good a second | shed a second | failed turns |
|---|---|---|---|---|---|
| 682, near capacity | 2 | now | 529 | 5 | 0 |
| 2,062 | 2 | before | 18 | 256 | 0 |
| | | now | 417 | 1,055 | 0 |
| 2,958 | 1 | before | 0 | 0 | 21,981 |
| | | the first attempt, twice | 94, 3 | 0 | 1,579, 3,980 |
| | | now | 30 | 2,176 | 0 |

**The goal of 90% at three times capacity is missed.** One run had 79%, and the one at four times had 6%. No quiet machine and no optimised build has run this, nor any load by keys, for which nothing has changed.

In that last run the nodes served about 750 turns a second, which is all that they bear, but nearly all were late. Most of that wait was behind the same session's earlier turns.
Those queue up in the two seconds before shedding begins, and the busiest sessions never catch up. Neither the node nor the client knows how late a turn already is when it begins. The next step is for the caller to say so, and to shed such a turn whatever its rank.

A call's deadline is absolute, so a node already starts nothing that its caller has given up.
