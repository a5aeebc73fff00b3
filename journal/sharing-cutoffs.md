# Overloaded nodes share their cutoffs

**Problem.** [Starved nodes shed too little](shedding-conversations.md#starved-nodes-that-never-shed). On a busy machine, `bench/overload.py --sessions 14000` shed 45% of its turns while the others waited for 10 s.

Counting by host showed why. Seven of 25 nodes served everything, and the others 30% to 60%. By keys, seven served everything and most others under 10%.
A node begins to shed only if its pile of calls reaches nine new heights. One that misses that moment has a standing pile, which it takes for callers that wait for their answers. It then keeps the owners slow, and the others shed for it.

## The change

A gate that is strained tells a random owner its cutoff at each tick, and gets the last that another node has left there. If it has had no room for two seconds, it takes that cutoff over. If it has one, it moves towards the other's.
That also lets a conversation that changes its host stay served. A calm node sends nothing, and a gate with room listens to nobody, so shedding still ends by itself.

| considered | why not |
|---|---|
| Shed any standing pile | It would fail callers that wait for their answers, on any loaded machine |
| The engine says how late it is | The client does not know. The backlog is in its caller |
| Tell random members | In a large cluster that opens new links, just when processors are short |
| One cutoff for the whole cluster | One hot host would have all others shed |

**Asking whether a shard is down** was a second cause, found by reading. Each open or append of a turn asked its node every 20 ms while it waited, so 225 waiting sessions could ask 11,000 times a second.
The pause is now 5 ms for each of the engine's unanswered calls, from 20 to 300 ms. An engine with over 60 waiting calls may therefore fall back 0.3 s later.

## Measurements

One run each on a quiet machine of 32 cores, four at a time, with the nodes on two cores. The first two rows have seed 61, and the others seed 62. No turn failed, and all were normal after 1.5 s.
Seeds alone differ by a tenth with sessions and a quarter by keys, so **no single difference here is established**.

| good turns a second | of 18,000 with sessions | in each 3 s | of 10,500 by keys |
|---|---|---|---|
| before | 3,092 | 2,572, 2,527, 3,622, 3,645 | lost |
| **both changes** | 3,507 | 3,790, 2,862, 3,402, 3,972 | lost |
| fewer questions alone | 3,249 | 3,993, 2,582, 3,074, 3,348 | 1,354 |
| both, with a least window of 5 instead of 12 | 2,881 | 3,646, 1,897, 2,839, 3,141 | 1,003 |
| that, and a window narrows from 10 ms also before shedding | 2,948 | 3,436, 2,893, 2,754, 2,706 | 1,074 |
| that with a window of 8, and a cutoff that moves half as fast | 3,155 | 3,470, 3,115, 3,136, 2,897 | 1,224 |

The two lost runs gave no result within their limit of 55 s, the old build and the new alike. Two large traces were being generated beside the first round, which may be why. So **by keys the chosen build has no figure at this load**.

Fewer questions gain in the first three seconds, before anything is shed. At 7,000 turns a second those had 4,372 good turns against 2,263, and the whole burst 3,775 against 3,595.
Narrower windows were expected to let the busiest sessions keep up. They lost more than that gained, so no constant was changed. A wider one was not tried.

Near capacity the new build had 5,147 good turns of 6,000 with sessions, and 2,264 of 3,300 by keys, beside the same generators. The replayer now opens its session at every turn, so that peak is lower than the earlier 7,658.
**At three times capacity goodput is 68% of it with sessions. The goal of 90% is still missed.**

## Left

- Sharing needs one node to begin. At a load average of 170, with the replayer itself 1.4 s late, none did: each gate saw 20 to 100 of its 225 sessions, and often had room. Turns waited for 12 s, and none failed.
  In such a run by keys, shedding began only after 4 to 8 s, but in the end on all 25 nodes.
- By keys, the calls of the worst runs took 11 s although no gate holds one for over a second while it sheds. They probably lay in the engine's socket, which no gate sees.
- Both profiles in overload are flat, with a quarter in the kernel. By keys, walking the local chunks is 8% and decoding calls 5%. With sessions, passes over a session's chunks are about 8%, allocation 6% and its index entries 4%.
  Removing all of those would not bring a turn near 350 µs. That takes [one commit fewer](cost-of-a-turn.md#messages-by-kind-with-an-open-at-each-turn), and so a weaker promise.
