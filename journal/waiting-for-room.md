# Waiting for room: at the reservation, and not before it

## The problem

A nearly full host should move idle sessions away, and evict none while another has room. At c191a3f an [overfilled host](earlier-checks.md#an-overfilled-host) still lost a few, by a path that we did not know.

A throwaway patch logged each eviction of a session with the line that asked for it, and each wait that ended in vain. Four runs, on a busy machine, showed two causes:

- **Weights.** A load of 3 MiB evicted a session on a host with 6 MB free and 25 MB about to be. Weights never asked the line.
- **No eviction of a session at all.** The policy had moved it, its spare was evicted, and the engine still had its handle. A resolve then reported a miss, although another host had every block.

**Our guesses had been wrong**: a resolve by key that dropped its grant early, waits that timed out, and an append that landed on a stopping host. None of them showed in those runs.

## The options

| | how | what became of it |
|---|---|---|
| foresee (941b481 to c191a3f) | each kind of call says beforehand how much it will take, and waits until the count of room covers that | 728, 104, 51 and 0 misses on one seed, over four commits. Every fix covered one more call or corrected the count, and one brought a bug of its own. Inline appends, weights, refetches and a move's last step were still uncovered |
| **react** | a reservation is first tried without evicting a session. If that fails it asks for relief and keeps trying, for as long as the line has hope | built, in `room::reprieve`. It needs no count, and there is no way to reserve memory around it |

We had put the second off because a fetch reserves in the middle of its plan. That turned out to be easy: the transfer keeps its lane, and becomes a task only if it has to wait.
It replaced the waits of reads, forks, resolves by key and appends, and the count that evicted spares to see how much room they gave.

**An open still waits beforehand.** That is no longer what keeps sessions from being lost. It keeps overload [from locking up](overload.md), by fetching whole sessions in order.

## What the first version got wrong

An independent reading found most of these within minutes, and reproduced them on hosts of 64 MiB. Those have tests now.

| | lost | now |
|---|---|---|
| A read that had timed out went on fetching, and evicted once the hope ended | 15 blocks | Only an arrival that a caller still holds may evict |
| A read or fork waited after its sources were fixed, and the session moved on meanwhile | 2 of 3 missed | Both look for new holders, as a resolve did |
| The verdict that the cluster is full stood for ever on a quiet host | 23 blocks | It lapses after a quarter of a second in which nobody needed room |
| Weights that could never fit had every idle session moved away first | 8 needless moves | They do not wait |
| After that fix, they evicted shard by shard until the last was refused | 21 blocks | All of them are counted first |
| A new home answered that it lacked a run which it was still fetching, and was not asked again after the old one had let go. Found under load | 7 reads in 4 minutes | The holders are asked a second time before a miss |
| Older: a move's last step was as urgent as a turn, and so could evict like one | 4 blocks in 600 moves | A fetch has a purpose, and a handover evicts no session |

## What it costs

`turns --shrink 4`, seed 1, alternately, on a busy machine:

| | c191a3f | now |
|---|---|---|
| 55% of the memory, load 2, 12 s: `tail_ms` | 916, 813, 826 | 846, 784, 885 |
| `miss_ratio` | 0.104, 0.100, 0.100 | 0.104, 0.105, 0.102 |
| overload on six cores, load 14, 4 s: `tail_ms` | 4,190, 3,157 | 3,866, 3,518 |
| blocks missed | 24, 115 | 0, 0 |

**The count can disagree with the arena**, since weights need larger holes than small blocks leave. So once a reservation has failed for 50 ms, relief moves sessions whatever the count says.

## What was left: the holes

At 2f733d7 the seeds that had failed are clean, but 5 of 22 longer runs with mixed sizes [still lost idle sessions](earlier-checks.md#an-overfilled-host), each while a host drained and no other offered room. Four runs with one size lost nothing.
So nothing takes memory unasked any more. The cluster is full sooner than it looks. A throwaway patch had each host say what it held when it offered under 16 of its 512 MiB, in means of 794 answers:

| sessions at home | free, but in holes under the largest block of 3 MiB | spares in use | other spares | put blocks | the rest |
|---|---|---|---|---|---|
| 394 MiB | 62, of which 36 in holes over 1 MiB | 20 | 10 | 7 | 19 |

**Using other hosts' holes did not help.** As a last resort, relief offered sessions to hosts whose holes might fit them. On hosts of 448 MiB, where every run loses something, five seeds of 70 s evicted 52, 99, 45, 51 and 72 runs of blocks
without that, and 148, 223, 106, 0 and 263 with it. The machine was busy, and busier for the second set. Only 50 sessions moved that way, and 21 failed to. It was not kept.

What did help was [closing the holes](closing-holes.md). Letting a move evict put blocks, as a turn may, is worth about 1%.
