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
| Ten more lanes than processors, if the node could use no more processors anyway | More lanes everywhere. A smaller budget stays a bound, and with RDMA each lane would take a queue pair |
| Threads run anywhere | [A pool with a thread pinned to each processor](pinned-worker-pool.patch). For 1 GB on five cores it took 67 and 95 ms, against 75 and 75 |
| What a long fetch has received goes before any other only copy, for 4 s | A class for leaving sessions, which cannot tell what has been sent. It costs no message |
| A standby halves its rate whenever its timer is over 4 ms late | Threads of low priority, which would hold pins while they starve, and cannot be raised again without a privilege |

The replayer's auditors share a long answer, since it stays pinned until they have ended. That made no difference to the score.

## Where the time goes

These are at 8b262475, one run each on 32 quiet cores, with defaults and a release build of 16 units. No turn failed, and no block was wrong.
The limit is `floor_ms`, the slowest 1% by the wire time of blocks that their hosts never held.

| | `tail_ms`, seeds 1 to 3 | limit | `p50_ms` | missed blocks | the nodes' ms a turn |
|---|---|---|---|---|---|
| sessions | **2,204; 2,495; 2,635** | 424; 409; 415 | 116; 122; 111 | 0 | 121; 109; 112 |
| by keys | **5,167; 4,967; 4,578** | 323; 326; 296 | 246; 149; 250 | 3,770; 8,050; 8,050 | 157; 124; 145 |
| sessions with `--secure`, seed 1 | 20,140 | 424 | 1,259 | 940 | 337 |

| seed 2, ms | | wait | queue | open | resolve | check | append | recompute |
|---|---|---|---|---|---|---|---|---|
| sessions | median | 122 | 3 | 9 | 17 | 55 | 39 | 0 |
| | slowest 1% | 2,495 | 1,404 | 9 | 598 | 471 | 13 | 0 |
| | a host's own: half | 2,415 | 1,239 | 13 | 535 | 198 | 9 | 0 |
| | 90% and last | 3,094 | 1,957 | 24 | 1,328 | 1,967 | 38 | 0 |
| by keys | median | 149 | 2 | 0 | 23 | 95 | 29 | 0 |
| | slowest 1% | 4,967 | 7 | 0 | 2,714 | 725 | 797 | 725 |
| | a host's own: half | 2,557 | 0 | 0 | 1,185 | 495 | 118 | 0 |
| | 90% and last | 8,860 | 20 | 0 | 5,311 | 1,261 | 1,141 | 1,478 |

| hosts up to the 90% | processors busy | node's cores: control; payload | control waits for a core | sending | the slowest 1% waited in the node, ms |
|---|---|---|---|---|---|
| sessions | 51% | 0.05; 0.38 | 21% | 6% | sources 570, admission 101 |
| by keys | 53% | 0.07; 0.41 | 26% | 6% | sources 2,500, admission 315, memory 236, owners 92 |
| `--secure` | 79% | 0.07; 1.03 | 43% | 6% | admission 1,032, sources 473 |

**The last are last** because a session of 5 to 8 GB changes host while one of its two hosts is busy with another. Its fetch takes 1.5 to 2.5 s, and its next turns queue and then each check it all.
By keys those turns run at once, on the same two cores, and miss what their predecessors have not yet put. Two of those three runs had four takeovers.

## What stands in the way

- **A byte costs more here than alone.** Both ends take about 0.47 s/GB, and 0.35 on `agents-small`. At such costs the model gives 2.0 to 2.5 s, which is what we measure. Twice the floor needs 0.29, and checks at 0.045.
  We guessed at the machine's memory, but sixteen cores read 270 GB/s and the run needs about 70. Two neighbouring cores read only 41 GB/s where one reads 32, so a host's two may share much. That is not shown.
- **Order.** Serving the oldest turn first, checks included, would gain up to 30% by the model.
- **TLS** more than doubles the cost of a byte, and fills the hosts.
- **Eviction walks past pinned chunks** at every reservation. That was a sixth of the control thread's time by keys, and is the lead for [two overrun hosts](a-second-fleet.md).

## Other workloads

79ff7620 and 3e0f55d3 ran alternately three times, by keys, with seed 11.

| | before | after |
|---|---|---|
| `workday`: `tail_ms` | 421, 1,157, 398 | 409, 406, 394 |
| `harbor --hosts 50` with disks: `tail_ms`; messages; the nodes' µs a turn | 8.3, 9.0, 8.1; 18; 1,830 to 2,020 | 7.5, 8.0, 7.1; 18; 1,700 to 1,900 |
| `hot`: `tail_ms`; failed turns | 83,000 to 88,000; 157,000 to 179,000 | 79,000 to 84,000; 131,000 to 157,000 |

**`hot` collapses in both,** and with sessions too, at 8b262475: 43 s, with 35% failed. Half of that tail is the check of hits, which the replayer left out when `hot` took 2 ms. It was [a thread for each check](threads-of-a-check.md).
