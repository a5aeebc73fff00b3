# Shedding, admission, and drives that fall behind

Lasting overload ended in waits of 30 s and failed turns. [An earlier attempt](overload.md) had a queue for opens, which went with [the new store](one-store.md).

All figures are at a quarter of the size (`--shrink 4`), on virtual machines of 8 cores, one run each. Their own hosts withheld up to 70 s of processor time in some runs,
so look at failures and misses before tails. [The benchmarks](third-round-benchmarks.md#overload) have the final runs.

## Two different collapses

A throwaway patch had a node say who held its memory whenever it refused a reservation.

- **`turns` deadlocks.** All of one host's memory was in views whose engines were retrying their appends. At load 10 the median was 3 ms for 33 s, and then 1,808 turns failed. No fetch was slow.
- **`workday --load 2` saturates the drives.** They moved 53 GB, about all that their caps allow. Single resolves took 29 s.

## What a limit says

| option | |
|---|---|
| One time for every fetch | It is too long for four blocks, or too short for 12,000. It remains as `FetchLimit::fixed` |
| The cost of recomputing, for each block | A small fetch would be shed by any hiccup, and a large one could take 24 s |
| **Both, and a cap** | Built. A chunk is also worth the resident blocks behind it |

A rate that is always measured would be that of small fetches, or of one that has met a dead holder. So it counts only on a node that is fetching for most of the time.
The three options were reasoned. A `base` of 30 or 100 ms was measured on `turns --load 12`, and failed more turns than 1 s did.

## Shedding alone makes it worse

A block that is stored again costs the drives a third more than reading it would have.

| `workday --load 2`, seed 1 | `tail_ms` | missed | failed turns | longest call, s | written, GB |
|---|---|---|---|---|---|
| 9c8cec1 | 15,145 | 0.4% | 0 | 29 | 13.8 |
| shedding alone (f7f80a4), two runs | 31,287, 32,894 | 18%, 17% | 116, 219 | 7.9, 6.9 | 19.9, 19.3 |
| with admission, and busy drives take nothing that was missed (0be467f) | 13,426 | 13% | 0 | 4.0 | 16.1 |
| **they take it on credit** (dbeca35) | 13,794 | 16% | 0 | 4.0 | 16.3 |

Far more is missed than the drives were short of. The likely reason is that a session whose turns queue runs them back to back, from memory. Once its turns are prompt, each finds it evicted.

**Leaving chunks unwritten is dear in a burst.** They become only copies, for which other turns wait while sessions migrate, and they are missed long afterwards.

| `workday-burst`, seed 1 | `tail_ms` | median in its last 5 s, ms | misses 5 s after it |
|---|---|---|---|
| 9c8cec1 | 2,667 | 12 | no |
| busy drives take nothing that was missed | 6,405 | 341 | yes |
| they take everything | 3,376 | 2.8 | no |
| on credit, and behind after 3 s | 3,571 | 37 | yes |
| **on credit, behind after 5 s, and no migration after a refusal** (62c03e4) | 2,660 | 3.0 | no |

The throttle stays, cut to 1 s, because set-up appends faster than any drive writes. What tells that from a slow drive is how long the oldest chunk has waited.

## Whom to admit

| `turns --load 12`, seed 1 | failed turns | missed |
|---|---|---|
| one ticket for a session, in the order of arrival; a turn goes in anyway after 2 s (dfd6405) | 2,268 | 3.4% |
| the same, and every fetch is shed | 5,835 | 12% |
| a ticket for each growth, and `Full` after 2 s (62c03e4) | 8,626 | 7.7% |
| the same, and no migration while turns wait | 3,055 | 16% |
| the largest session first (4b8d1b2), two runs | 0, and 10,559 in a disturbed one | 0.07%, 0.7% |
| the same, with half of memory instead of seven eighths | 19,845 | 1.0% |
| and local turns before fetches (4781674), seeds 1 to 3, twice | 0, 1,008, 222; 0, 20, 313 | 1% to 3% |
| the same without a limit | 0, 0, 0 | 0.5% to 1.6% |
| **with a limit, which a wait for views does not use up** (7441e40) | 0, 0, 0 | 0 to 3.5% |

At 9c8cec1 those seeds failed 17,463, 18,819 and 16,816 turns. At load 10 two of four runs collapsed, but the other two had tails of 84 and 94 ms, where admission has 109 to 939.
The final runs without a limit, and of plain `workday`, are of 4781674.

An agent's next session begins on time even if its last is late, so a backlog is many sessions at once. Served in turn, they all grow and push each other out. Served by size, the new ones wait while they are still small.

**Wrong guesses.** We expected shedding to cure `turns`; storing a block again costs the processors about as much as fetching it. The first tickets kept the size that their session began with, since views overlap and so the ticket never ended.
The second made a session that filled the memory wait for its own views.

## The evictions of a snug host

The cause on record was turns in flight. A log of each eviction in `check --memory snug` showed two others, with 30 of 32 MiB idle.

- A round that worked ahead leaves busy sessions alone. If it found nothing, a reservation that had been waiting for compaction took that as final.
- The search for sessions to move stopped at 256. They were all tiny chains.

Seed 4008479 of the simulator was a third. A node that overflowed relied on a round from before its last eviction, which had made a session small enough to move. It now asks again while any peer has ample room.

Seeds 1, 2, 18003 and 18023 of the check were then clean, at d464c7a. Seed 18003 had missed 21 hits before tickets grew with their sessions. Seed 3 missed 23 at 7441e40.

### Four snug hosts are nearly full

Five of six later runs failed. A throwaway log had each round, each eviction of an only copy, and every node's contents each 50 ms. In 24 runs, eight of them with the first fix below, it showed 30 first evictions by nodes that did not yet overflow.
In 22 of them no peer had a tenth of its memory available. One host was leaving or away, so there were 128 MiB.

| MiB, at those 22 evictions | least | median | most |
|---|---|---|---|
| sessions, each counted once | 94 | 104 | 108 |
| chains | 1.3 | 2.0 | 2.3 |
| sessions that are changing hosts, which count on both | 6.3 | 8.8 | 18 |
| reserved for fetches and appends, or held only by views | 2.6 | 7.4 | 16 |
| all of these | 116 | **123** | 130 |

The sums are over all five hosts. The roomiest peer had 2.0 MiB in the median and 2.9 at most, and an agent's session takes 2.4. So **the cluster had no room in those moments**.
By calculation the agents' blocks come to about 82 MiB. The likely reason for the rest of the 104, not shown: a truncate keeps the whole of a chunk that it cuts, and these agents truncate in every turn.

The last two kinds grow as the processors fall behind, so failures follow the machine's load. The same eight seeds, side by side on a shared machine, failed eight times and then once.

Two faults of the node made it worse.

- **One round that found nothing was final.** Nodes evicted 1 to 60 ms after a reservation came, although memory that moving sessions take is soon free again. After a move, the first eviction now waits for up to 1 s, and the peers are asked every 50 ms.
  Later evictions do not, so a cluster that is really full pays once for each node. That cost was not measured on a benchmark.
- **Rounds were spent on idle chains of about 1 KiB**, since a busy session moved only if no idle one did. In one wait of 4 s, 110 of 147 moves were chains, while a peer had 8 to 19 MiB.
  Busy sessions now go first if all the idle ones together are under an eighth of the need.

Four old and four new runs went side by side with the same seeds, with the log, `--rate 300 --seconds 120`, in the development profile.

| runs that missed an owed hit | before | after |
|---|---|---|
| the first fix alone, on 12 cores, which starves them | 4 of 4 | 3 of 4 |
| the first fix alone, on 22 cores | 2 of 8 | 2 of 8 |
| **both**, on 22 cores of a calmer machine | 3 of 16 | **0 of 16** |

In the last row a fourth old run evicted an only copy under load, and no new one did. Those are few runs, and both fixes together were not tried on starved processors. Expect the check to fail there still.

Three things remained. A reservation can use up its 4 s while later ones take the memory that the moves have freed. The search for sessions can end at a quarter of memory that is all pinned or has been tried.
And a node that overflows does not compact: one evicted with 17 MiB free, which is how a first loss comes to cost whole sessions.

### With disks, and on starved processors

These runs had `--rate 300` and a release build, on 32 shared cores with a load average of 60 to 430. Throwaway logs had each round, each eviction from memory or from a drive, and each failed search for fragments.

**The drives filled up with what had been cut off.** A holder erases that when its sweep next asks about the session, and a round takes 15 ms for each session. The check leaves ever more chains, so rounds grew to 15 s and more.
The drives then evicted the idlest sessions, nine in ten of them chains. Seed 22029 did so in two of three runs, and missed 39 and 10 hits. A round now hurries once an eighth of the drives has been written. The most that was seen in use fell from 57 to 42 of 64 MiB.

| other causes | now |
|---|---|
| Repairs leave some fragments twice. A drain then found no host without a fragment, and chose the first. Its restart made the chunk unreadable | The fragment goes to a host whose own is also elsewhere |
| A handle whose session had moved asked the directory for 100 ms. Three misses of whole sessions took 73 to 146 ms, with nothing evicted | It waits for up to 1 s, as the turn's append would |
| Rounds moved eight small idle sessions, which freed little of what was awaited | Busy sessions compete with them if eight idle ones are not enough |
| Later reservations took the memory that was being compacted for a large one | They leave it, once that one has waited for 200 ms |
| Retries ended 1 s after a reservation came, although sessions were still moving | They end 1 s after the last move, and within 4 s |
| The search for sessions ended at memory that was pinned or had been tried | Only what may move counts |
| A node that overflowed did not compact | It does if a sixteenth of its memory is free beyond what is asked for |
| The whole arena could not be reserved, since a reservation counted with its padding and what it would evict without | Both count with it. So does `evicted_bytes` |

| runs that missed an owed hit (and their misses) | before | after |
|---|---|---|
| no disks, 100 s, seeds 105 to 114, side by side | 10 of 10 (212) | **2 of 10** (42) |
| the same, seeds 101 to 104, still with the wait of 100 ms | 2 of 4 (39) | 2 of 4 (4) |
| no disks, 210 s, not side by side, still with that wait | 3 of 3 (212) | 3 of 3 (42) |
| `--disks large`, 210 to 330 s, three pairs side by side; three new runs still had that wait | 8 of 10 (157) | **5 of 7** (19) |
| of those, runs in which a drive evicted | 3 of 10 | 0 of 7 |

Eight more new runs with disks, of 16 or 30 s, missed nothing. In 5 of the 27 old runs and 8 of the 32 new ones a turn fell back although its shard could answer. That was not traced.
The simulator passed 11,500 seeds of `campaign --memory`. No benchmark was run, so what the longer waits cost is not known.

**The check still fails on starved processors.**

- All four hosts can be full and waiting at once, for over a second (seed 105). A session that changes hosts counts on both until its new home has all of it. A former home could give up first what it has already sent; that was not built.
- A reservation's 4 s run out when each round of moves takes a second (seed 111).
- With disks, nearly all the remaining misses were of keys, during a rolling restart. Their cause was not found.
- Once, two chunks that had been appended 11 s earlier were on no drive (seed 22029, 0.8 s into a drain). A log of each write and erasure, in the eight short runs, did not show it again.

A truncate does keep the whole of a chunk that it cuts, as [documented](../docs/semantics.md). A model of these agents puts that at 13% of their blocks, or 11 MiB in all. It stays: a chunk's id covers all of its blocks.

## By keys

At first a resolve by keys took no ticket. It now takes one for the deepest chain that it has found, before it fetches. Seed 1, one run each unless more are given:

| | `workday-burst --by-keys`: `tail_ms` | failed turns | `workday --load 2 --by-keys`: failed turns | missed |
|---|---|---|---|---|
| 15cabc5 | 9,222, 3,603 | 0 | 1,070 | 8% |
| no ticket, and a limit | 32,728 | 601 | 155, and 10,540 on a disturbed machine | 26% |
| no ticket, and no limit | 2,604, 2,291 | 0 | 774 | 8% |
| a ticket, and a limit | 2,326 | 0 | 74 | 26% |
| **a ticket, and no limit** | 1,518, 1,762, 1,938 | 0 | 72 | 3% |

With a limit, engines stored 70 GB instead of 19, and the drives took no more for it. The first version wins, so what is shed is put in vain and missed again. So the replayer gives requests by keys no limit.

### Who held the memory

The turns that still failed were refused memory for puts of tens of megabytes. A throwaway log had a node say who held its 112 MiB at each refusal, and which calls were slow. It showed three causes.

- **Searches held most of it.** One whose time was up after 4 to 6 s went on without its ticket. Some 60 tickets waited on a host while their searches fetched all at once, and kept what had come for up to 30 s.
  Often 100 MiB were pinned, and views had only 10 to 40. A search without a limit now waits for half of its time first.
- **A search that waited kept its prefix pinned.** It now lets go, and begins again once it is admitted.
- **No ticket covered a put.** Requests of one conversation do not wait for each other, so they all put what they had all missed. Such puts of 14 MiB each held 50 to 60 MiB together. They waited for up to 30 s to recover their chain, which needed that memory.
  A large put now takes a ticket that goes before all turns, and those share a quarter of memory.

Sending a large put in parts was not built. The first version wins only among puts that begin at the same key, so a later part would no longer lose to a rival that has all of the keys.

These runs are of seed 1, with the log, on f5a7baf. Their 32 cores were shared and starved, each to a different degree. So they do not compare with the table above, and only roughly with each other.

| `workday --load 2 --by-keys` | load average | `tail_ms` | failed turns | calls that got `Full` | missed |
|---|---|---|---|---|---|
| before | 193 | 48,562 | 4,387 | 11,285 | 21% |
| **all three fixes** | 174 | 21,772 | **0** | 0 | 3.6% |
| the same | 46 | 20,237 | **0** | 0 | 3.2% |
| the same | 458 | 38,002 | 179 | 435 | 15% |
| without tickets for puts | 292 | 30,069 | 8 | 879 | 8.9% |
| without letting go | 381 | 38,955 | 200 | 176 | 8.7% |

| by keys, where no turn failed | `tail_ms` before | after | missed before | after |
|---|---|---|---|---|
| `workday` | 1,076 | 471 | 0.003% | none |
| `workday-burst`, three pairs | 3,637, 4,290, 6,588 | 16,484, 4,116, 9,828 | 0.07%, 0.17%, 0.48% | 1.0%, 0.13%, 0.28% |

The burst's first pair had load averages of 167 and 307, and the others of 174 to 196. On quiet machines it had not grown, and no turn failed at load 2: see [the benchmarks](third-round-benchmarks.md#overload).

## What is left

- Nothing was measured at full size.
- Far past the processors' capacity turns still fail. They are those of small sessions, which wait behind larger ones.
- The cap sheds the largest sessions, which are the dearest to recompute. So shedding bounds calls and hardly shortens the tail.
- Lasting overload by keys still fails turns where the processors are starved too. Searches then use up their wait and go on.
- Large puts that wait for a silent shard hold up others once they have a quarter of memory.
- The simulator runs neither admission nor shedding.
