# Runs of the checks

## The last check

Someone who wrote none of the fixes recorded 2.5 million calls in 18 runs with 209 faults, and judged them with a checker that knows only the documents and the Python package.
The build was f404d647, the last change to any code. Every node was a process in a network namespace of its own, on a machine that was starved at times.

| runs | outcome |
|---|---|
| 15 | No violation |
| 2 | A [known issue](../docs/known-issues.md): a handover during an outage of etcd |
| 1 | Turns fell back on a host that was cut from both others. The checker expected a relay, for which there was no third host |

Sixty runs of two earlier builds, a4707410 and 88a85920, made 9.3 million calls with 710 faults. Three of them met that known issue. Two of those also lost sessions' blocks from nearly full memory, and one had a miss that has not been explained.
The checker judges about a third of the promises, and none of the engines' adapters.
Testers who aimed at single parts found what it did not, such as wrong tokens after a reload of weights, a losing put that was served, and forks that were freed with their blocks. Some cases of [the last](bugs/crash-frees-a-fork.md) are still open.

None of these runs had a wrong byte or lost weights. Earlier builds did: reviews of f5a7baf found wrong lists, freed blocks that came back and lost versions, all while `tensorkeel check` passed.
Each has a file `bugs/NAME.md` in [the journal](README.md), and [the judge has been tightened](bugs/judge-excuses-too-much.md).

These ran once each on a4707410, before the last thirty or so fixes, on a loaded machine. None had a wrong block.

| | outcome |
|---|---|
| `tensorkeel check`, nine profiles of two minutes | No violation in 1,991,745 operations with 376 faults |
| The simulator, 225,000 seeds | One failed, on [a bug of its checker](bugs/simulator-judges-a-drive-before-its-sweep.md) |
| `rollout`, `harbor-losses`, and `harbor --by-keys` three times | No turn failed |
| `workday` and `workday-faults` at a quarter of their size, and `turns-rolling` at half | No turn failed |
| `harbor` | **67,505 of 479,463 turns failed**, with half of the processors that it needs. None did at 0.3 of its load |
| The soak with disks | [**Failed**](bugs/soak-with-disks-grows.md) |

## The last long runs

These runs are of 04f3b44, with new seeds, by someone who wrote none of it. [The journal](bugs-found-by-checking.md#04f3b44) has the details, and all earlier runs.

| `tensorkeel check`, 10 minutes each | operations | faults | violations |
|---|---|---|---|
| `--secure --disks large`, for an hour | 15,651,315 | 1,137 | 0 |
| `--secure` | 2,567,204 | 398 | 0 |
| `--secure --disks full` | 2,612,771 | 263 | 0 |
| `--disks slow` | 1,502,909 | 169 | 0 |
| `--memory roomy --disks large` | 489,190 | 165 | 0 |
| `--memory snug` | 396,297 | 475 | 0 |

140,000 seeds of the simulator passed. So did the soak without disks, and 488,715 calls [on separate machines](runs-on-separate-machines.md#every-call-judged).

One change to eviction came later (c84a710), and its author repeated only part of this. `--secure --disks large`, `roomy` and `snug` ran for 15 to 18 minutes each, with no violation in 5,965,156 operations, and 100,000 seeds of the simulator passed.

**These failures of those runs are still open.** None gave a wrong byte or lost weights. See [all known issues](../docs/known-issues.md).

- **On starved processors, a SIGTERM can cost a miss by keys.** `--memory snug --disks large` missed one or two owed hits in [three runs of thirteen](bugs/snug-drives-miss-after-a-drain.md), none of them after a drain.
- **The soak with disks fails.** A node's heap rose by 4.8%, where 3% is allowed. That [has been mended](bugs/soak-with-disks-grows.md), as far as 16 hosts show, but etcd's keys now grow.
- The soak without disks failed once in its last three runs. A node's descriptors rose in steps, by 3.2%. That is only partly explained.
- On starved processors, `--memory snug` can miss blocks, because a nearly full host [evicts a session that could have moved](shedding.md#with-disks-and-on-starved-processors). Two runs there also had turns that fell back with no cause on record.

The checks before this one found an owner that went on alone and lost lists, and a race between two puts. Both are fixed.
An hour of eedd9e1 reported 3 violations in 14,943,308 operations. [The check had used the same keys for two things](bugs-found-by-checking.md#the-hour-failed-on-the-checks-own-keys), and the node's answers were right.

## Ranks, state, deltas, tenants and turnover, from outside

An outside check, written from the documents by somebody who wrote none of the code, records every call of real engines' processes and judges it. Each node has its own network, file system and wrong clock. It is not in this repository.

Ranks and tenants got no workloads of their own. A wrapper makes every existing call as a tenant, or cuts each block among ranks and joins the parts again, so linearizability and every owed hit apply to them unchanged.
New clients erase tenants, replace a hybrid's state, and publish deltas from three writers. New faults kill two of eight hosts, and have transient hosts vanish or expire. The judge noticed all 116 ways in which a clean record was spoiled.

Each run has 60 to 150 s of faults, on a machine of 32 cores whose load was 30 to 200. A node that stands still excuses a miss, so such a machine hides some.

| build | runs | calls | faults | runs with violations |
|---|---|---|---|---|
| 03e07d48 | 29 | 2,074,564 | 222 | 8 |
| 75befea0 | 23 | 1,050,360 | 136 | 1 |
| 19a3161a | 9 | 265,212 | 47 | 3 |
| 7920a8e0 | 25 | 1,148,629 | 124 | 3 |

None gave a wrong byte, lost weights or served an erased block.

| runs | what happened | outcome |
|---|---|---|
| 1 | A node that gained its first shard during a load of weights panicked when its tracker died. In the same run, a pause of a second made six turns fall back | The panic is fixed. The pause was not traced |
| 1 | After a shard's loss, turns missed what they had put during the outage | Fixed |
| 1 | A namespace at its quota kept a drain from ending without `--evict` | Documented |
| 1 | etcd paused while a shard changed hosts | [Known](bugs/healthy-shard-waits-for-etcd.md) |
| 3 | Six searches were marked `shed` up to 4 s after a cut or pause had ended. One of them missed a put | Not traced |
| 3 | On starved processors, two SIGTERMs took 28 and 29 s, and four turns fell back during handovers | Not traced. Side by side, 03e07d48 stopped as slowly as 19a3161a |
| 5 | The check was wrong. It expected recovered lists in listings, exit code 0 after a second signal, and vanished hosts to be reachable. It also timed a rank's deliberate lag | Corrected |

A cluster that 765fa00e had written, of four hosts and of eight, was whole under 7920a8e0, also after another stop and the loss of a host. That release's Python examples and its demo ran unchanged.
