# Long sessions on two cores

## The problem

At 79ff7620 `agents` had tails of 10 to 34 s with sessions, with failed turns, on hosts that were half idle. One seed gave both 3.5 and 32 s. [We had blamed](the-main-job.md) standby copies, and then the rules for memory.

Lists of the slowest turns, and a throwaway patch that logged each wait for memory, showed a chain:

1. **A fetch left its cores idle.** It had one lane for each processor, and a lane waits for its source for half of its time. Beside eight ranks' checks, two lanes also got a fifth of the cores. 5 GB took 1.9 s with no other fetch in the way.
2. **The first miss was the replayer's own limit.** It gave a fetch up after 4 s, although computing the rest cost five times as much. The adapters have no such cap.
3. **The next was an eviction of what was still to be sent.** A session left a host, another came, and the order of use took the leaver's end. The new home fetches from the start.
4. **A host then locked up.** A newcomer's fetch took the last memory and waited for residents to leave. Their turns waited behind its ticket, and their appends for memory, so they never came to the turn that would take them away.
5. **By keys, a conversation waited for itself.** Its requests overlap, and each took a ticket for all of it. One waited for 127 s.

## What a model said

A fluid model of the trace has two cores a host, and costs for each GB. These are tails in ms for seeds 1 to 3, with memory that never makes anybody wait.

| s/GB: receiving; sending; checking | shares by threads | fetches first | oldest turn first |
|---|---|---|---|
| 0.34; 0.15; 0.08 | 2,050, 2,494, 2,070 | 1,539, 2,395, 1,647 | 1,398, 1,747, 1,420 |
| 0.25; 0.13; 0.06 | 1,089, 1,382, 1,175 | 1,031, 1,558, 1,036 | 929, 1,179, 952 |
| 0.18; 0.11; 0.045 | 669, 858, 739 | 625, 955, 650 | 622, 746, 618 |

So costs decide, and order gains 10 to 30%. Keeping the spares of long sessions in preference gained 3% at most, and was not built. Neither were priorities for threads, since a real node and its ranks do not share cores.

## Each change by itself

`agents-small`, seed 2, one run each on twelve cores of a busy machine, without LTO. Its tail is four turns, so the fetch's rate says more.

| | `tail_ms` | a fetch's ms for each GB: median; p90 | the nodes' ms a turn |
|---|---|---|---|
| 79ff7620 (with LTO, two runs) | 1,699, 1,691 | | 78, 72 |
| checks by chunks | 1,579 | 255; 715 | 64 |
| and a batch every 16 ms | 1,135 | 225; 567 | 58 |
| and six lanes | 950 | 174; 337 | 61 |
| four lanes with transfers of 32 MiB instead | 1,185 | 200; 486 | 67 |
| twelve lanes, the rules below, and [cheaper bytes](cost-of-a-byte.md) | **477** | 125; 170 | 54 |

`agents`, one run each on 32 quiet cores, in a release build of 16 units. Each group of rows had another machine, and the third was a slow one. None had a wrong block.

| | seed | `tail_ms` | failed | missed blocks |
|---|---|---|---|---|
| 79ff7620, without the limit of 4 s | 1; 3 | 28,858; 3,887 | 7; 0 | 831; 0 |
| by keys | 3 | 15,841 | 0 | 152,571 |
| six lanes, paced batches, one pass for leaves, deliveries evicted first | 1; 3 | 30,487; 18,950 | 32; 0 | 15,016; 4,197 |
| the same without standbys | 1 | 4,497 | 0 | 0 |
| two lanes for the second fetch | 1 | 31,225 | 31 | 17,149 |
| twelve lanes, and three for the second | 1 | 2,175 | 0 | 0 |
| by keys: six lanes; twelve | 3 | 22,425; 6,394 | 0 | 218,662; 11,007 |
| twelve, and turns at home pass a fetch, which leaves room for appends | 1; 3 | 11,545; 6,576 | 0 | 310; 0 |
| without those two rules | 1 | 3,983 | 0 | 0 |
| with 24 lanes | 1 | 3,337 | 0 | 0 |
| without standbys | 1 | 2,993 | 0 | 0 |
| by keys, where a search that adds little does not queue | 1; 3 | 12,061; 6,449 | 0 | 49,591; 18,469 |
| **standbys slow down, and a chain that has gone is a spare** | 1; 2; 3 | **2,258; 2,329; 2,088** | 0 | 0 |
| with each answer audited by one thread, as before | 1; 2; 3 | 1,704; 2,793; 2,568 | 0 | 0 |
| by keys, both ways | 3 | 6,632; 6,251 | 0 | 4,350; 3,910 |

**Only the lanes are clearly shown.** Runs that tip over differ tenfold, and machines by a third. The rules for memory were not needed in the good runs. No turn has failed in a bad run since they came, where three of five had failures before.
The standbys' gain is mixed up with a change of machines. They had been a sixth of the traffic, and took hosts from 56% busy to about 70%.

## What was built

| rule | instead of |
|---|---|
| Ten more lanes than processors, if the node could use no more processors anyway | Any budget that is smaller stays a bound on lanes |
| Threads run anywhere | [A pool with a thread pinned to each processor](pinned-worker-pool.patch). For 1 GB on five cores it took 67 and 95 ms, against 75 and 75 |
| What a long fetch has received goes before any other only copy, for 4 s | A class for leaving sessions, which cannot tell what has been sent. It costs no message |
| A standby halves its rate whenever its timer is over 4 ms late | Threads of low priority, which would hold pins while they starve, and cannot be raised again without a privilege |

The replayer's auditors share a long answer, since it stays pinned until they have ended. That made no difference to the score.
