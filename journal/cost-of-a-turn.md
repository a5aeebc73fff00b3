# What a small turn costs

## The problem

On a quiet machine of 32 virtual cores `harbor` met its tail but its nodes used 18 cores, or 1,090 µs a turn, against a target of 12. It
saturated at 1.75 times its load against a target of 4, `churn` at 170,000 turns a second against 250,000, and `hot` had a tail of 97 ms.

`perf` shows no hot spot, before or after. Half of a node's time is in the kernel, and no function of ours has more than about 2%, because each of
400 processes does a few microseconds of work and then sleeps until its caches are cold. So there are two things to count: wake-ups, and how
much code each runs through.

All figures are of seed 1 on that machine, with traces cut to a few seconds, and **one run each** unless several are listed. When its own host is busy the same
binary costs up to a third more, and on one such machine `churn --load 2.5` reached only 180,000 turns a second. So compare only figures from one table.

    bench/generate.py harbor --load 4 | tensorkeel bench - --json      # a whole trace

## First: fewer wake-ups

These were measured together, and took `harbor` from 18 cores to 13.8 and `hot` from 97 ms to 47. The wake-ups are counted from the code and from `strace`.

| change | what it saves |
|---|---|
| An entry goes to one backup, and to the other in a batch or as a hedge | up to two wake-ups of each commit's six |
| An engine's socket is watched only for reading | one for each call |
| Small releases wait 100 ms for a call to carry them, not 1 ms | one in the node and one in the engine, each turn |
| No beat to a backup that took an entry in the last half tick | up to two each tick |
| A `LocalRuntime` in place of a `LocalSet` | polling the watches on etcd at every wake-up |
| Names carry a fingerprint; digests compare as numbers and travel as byte strings | `memcmp` fell from 2.7% to 0.7% of a node in `harbor` |
| mimalloc | alone, it took `churn` from 176,000 turns a second to 226,000 and `harbor` from 14.3 cores to 13.8. It costs 56 bytes a block |

**Hedged replication.** The owner sends an entry at once to whichever backup committed last. The other gets committed entries with the next tick, or 64 at a
time, and everything if the first is slow. It is safe because it only delays messages: a successor seals the owner or both backups, and takes the longest.
For the same reason the model check and a third of the simulator's seeds still send to both at once. The timer must be dropped and not pushed back, or it wakes the node anyway.

**The socket** was a surprise, and only `strace` showed it: `epoll_wait` returned and nothing was read. Tokio watches every stream for room to write, and a
Unix socket announces room each time the other end reads.

**Releases.** The idea was that a release should ride with the turn's append, but an engine lets go *after* its append. So it rides with the next call of any turn,
unless the waiting releases would free more than 4 MiB.

## Second: less code for each

The first 5 s of `harbor`, in cores of all nodes, from two sittings:

| | first | second |
|---|---|---|
| before (3183095) | 12.7, 12.2 | |
| the same with fat LTO and one codegen unit | 11.2 | |
| the small changes below | 12.4, 11.8, 11.6 | |
| and `SCHED_BATCH` | 10.4 | 11.0 |
| and thin LTO with one codegen unit (**kept**, f067000) | | **9.5, 9.5** |
| that without `SCHED_BATCH` | | 9.9 |

**One codegen unit with thin LTO** is the largest gain, and had been passed over because its build did not end in 200 s. It shrinks the program from 25.7 MB to 19.6.
A whole build takes *less* processor time, 14 minutes against 16, but is less parallel: 6.8 minutes against 5.0 with six jobs on a busy machine. Fat LTO gives 17.7 MB, gained
about as much, and ends in minutes on one thread. Thin LTO with sixteen units makes the program larger, 27.8 MB, and was not run.

**`SCHED_BATCH`** keeps a woken node from putting its sender off the core, and removed an eighth of the context switches. It says nothing about a real host, where a control thread
*should* preempt. So it is not the node's doing: a local cluster sets it, and only when its nodes outnumber the cores.

**The small changes** came to about 4% together, which is hardly more than the noise. Those runs also had huge pages for the code and, but for the last, the index.

- A call is polled once where it is read, and gets a task only if it must wait. Each call's 5 KB of state was copied three times.
- A name is decoded with one allocation and not two, and a namespace with none (in the second sitting only).
- Calls of one engine that are ready together share a write. A call that finds the node idle still leaves at once.
- An engine reads a manifest once for each run, and not for each block.

Two more remove messages under load. They were counted from the code, and the machine was too disturbed to measure them alone.

- **The hedge follows the usual time of a commit**, four times it, between 2 and 32 ms. At a fixed 2 ms every entry goes to both backups exactly when the machine is saturated.
- **A settlement leaves with the turn's append**, or after 100 ms. It was a commit of its own, four wake-ups of the sixteen that a change of host adds.

## The tail in overload was the replayer's

At high load the slowest 1% spent 97% of their wait in the replayer's queue, while calls took 10 to 25 ms. A fork must wait for its source's earlier events, and each
did so as a task on the source's thread, one after another. A popular prompt has hundreds or thousands of forks a second, and forks are 1.5% of all turns.
That step makes no call, so it is now done on the spot. It was found by reading, and not measured apart from the changes above.

## Where that leaves the targets

At 615fb96, which also has detours and other work. The virtual cores waited for their host 0 to 3% of the time.

| workload | seconds | `tail_ms` | cores, nodes + replayer | target |
|---|---|---|---|---|
| `harbor`, two runs | 5 | 5.0, 11.8 | 11.1, 10.2 + 3.0 | 25 ms and 12 cores: met |
| `harbor --load 3` | 10 | 407 | 24.2 + 5.4 | |
| `harbor --load 4` (just before that commit) | 10 | 5,181 | 24.5 + 5.4 | 500 ms: **missed** |
| `churn --load 2.5`, 246,000 turns a second | 6 | 602 | 18.0 + 10.2 | 500 ms: **missed** |
| `hot` | 6 | 16.3, nearly all in the first second | 11.3 + 3.1 | |
| `harbor-1000` | 6 | 19.7, no takeover | 14.8 + 3.1 | 100 ms: met |

Short runs flatter capacity. At f067000 `churn` had 167 ms over 3 s and 609 over 6, and `harbor --load 4` had 856 over 4 s and 3,657 over 10. Both nearly keep up
with the offered rate. But the machine is full, a turn then takes 25 ms or 230 ms, and the busiest sessions ask for turns more often than that.

**Priority for the replayer** (tried, not kept). Its sixteen threads stand for 400 engines and compete as sixteen. With the nodes at niceness 10 they batch more, and `harbor --load 4`
kept up, a million blocks a second, with a tail of 1,409 ms; at niceness 4 the tail was 3,982. That still misses, and it would let anything else on the machine starve the nodes.


## Wrong guesses

- *A thread for each host in the replayer.* In `churn` eight of its sixteen threads have two hosts and the others one, which looked like the limit. With 24 threads the tail was 1,184 and
  1,325 ms, with 16 it was 344 and 167, and with 12 it was 429. Starts were up to 600 ms late, probably because the one pacing thread has more sleepers to wake.
  Starting the events that are due in one batch (never merged) brought that to 26 ms, and 12, 16 and 24 threads then did alike, on a machine too slow to keep up with any of them.
- *Huge pages for the node's code* (f8ca4dc, removed in e3abd61). On the busy machine, an Intel, they seemed to save 6%. On the quiet one, an AMD, three pairs gave 11.3 and 11.0, 11.1 and 11.0, 10.2 and 10.1 cores, with and without.
- *Huge pages for the index* (never committed). They removed all 2,500 page faults a second of 64 nodes, and no processor time: 11.8 and 12.4 cores with them, 11.6 without. They cost 9 bytes a block.
- *Heap growth explains the first second of `hot`.* Clearing huge pages was 31% of that second on the busy machine, and did not show on the quiet one. The tail there fell from 48 ms to 16 among changes that include growing the table of descriptors at the start (f184c5b), which is the likelier cause.

## Looked at and left

- *A resolve at home without a call* (reasoned only) saves one wake-up in nine. The engine would have to keep a pin between turns, and the node would need a way to take it back from an engine that is paused.
- *The backup answers the requester itself* (reasoned only) saves another, but the owner's lookups and notices would lag behind acknowledgements.
- *A resolve by keys that does not ask the session's shard.* That read is what keeps it from finding a session whose free was acknowledged, which [the promises](../docs/promises.md) guarantee.
- *Ticks that wait for a wake-up* (reasoned only): one wake-up in twenty, out of the margin against a needless takeover.
- *Releases of evicted put blocks ride with claims to the same shard* (reasoned only): records would be stale for a second to share half of them.

## Where the time still goes

- **Waking an idle virtual core** is 18% of the nodes' time in `harbor`: one instruction that leaves the virtual machine. A node wakes nine times for each turn. Six are resolve, append, owner,
  backup, owner and home, and the rest are changes of host and ticks.
- **Fresh memory** is 5 to 7% at load 4, while the copies that former homes keep fill the arenas and their manifests the index.
- **Watching links for a stall** is 1.2%, a system call for each link that was used.
- **The replayer** takes 3 cores in `harbor`, 5.4 at load 4 and 10 in `churn`, a quarter to a third of it in checking answers.

## Faults at this scale

An early run of `harbor-faults` (30 s; ten hosts killed from 4 s to 16 s, an owner paused from 6 s to 26 s) had no wrong block, no failed turn and 44 takeovers. At the end every
shard had two backups. Four shards lost their owner and a backup together, and began afresh when the hosts returned. 411 of 460,116 bystanders' turns, in 182 sessions, waited over 1 s,
the longest 15.5 s. Their number and times fit those four shards, and were [matched to them](fencing.md#groups) later.
Ten dead of 400 include two neighbours about one time in three, so this is the ordinary price of groups on a ring.

## By keys

The first 16 s of `harbor`, one run each on a quiet machine of 32 cores. Messages were counted by kind with a throwaway patch.

| messages a turn | sessions | by keys | by keys with disks, at first | the same, later |
|---|---|---|---|---|
| requests and replies | 2.5 | 4.9 | 9.5 | 5.7 |
| to and from backups | 3.4 | 6.0 | 11.5 | 7.1 |
| lookups and hints | 0.2 | 3.6 | 8.9 | 5.4 |
| "has this shard a new owner?" | 0 | 0.1 | **30.2** | 0.1 |
| fragments and their holders' pings | | | **36.0** | 2.5 |
| marks | | | 3.0 | 0.8 |
| all | 6.8 | 15.2 | 100.7 | 22.7 |
| µs of the nodes | 736 | 1,457 | 4,604 | 2,138 |
| failed turns | 0 | 0 | 739 | 0 |
| `tail_ms` | 4.3 | 316 | 35,084 | 17,350 |

At 99fbece7 it kept up with its load: 17.1 messages, 1,665 µs and 26 cores, with a median of 162 ms, a tail of 2,689 and 15,805 missed blocks.
The two runs with disks in the table were each their machine's first, and this one was not, which may flatter the gain.

Most of the collapse was work that slowness itself caused.

- A request that was unanswered for half a lease had both backups asked at every tick, and was sent again after two leases. Those times now follow how long answers take, as the lease does.
- A late answer to a ping started a pass over all fragments. See [drive groups](drive-groups.md).
- On full drives, every holder asked every owner for marks after each 64th of its drives was written. At 100 calm hosts that was 3.6 of 24 messages. Beyond 16 owners, each now adds 100 ms that writes cannot shorten.
  So drives that turn over within seconds may evict an idle session before they hear of a free. Real drives take minutes for a 64th.

**A put without its link** was tried, to see what "the first version wins" costs. It had 11.4 messages and 1,351 µs, against 15.2 and 1,457. That saves 7%, and a weaker promise would need a quarter to be worth it.
It also shows that neither 8 messages nor 600 µs can be had from fewer commits. The profile is flat: no function of ours has over 2% of the machine.

## Messages by kind, with an open at each turn

One run each of `harbor --hosts 40` at b099089b, counted over 8 s with a throwaway patch. Rare kinds are left out.

| messages a turn | sessions | by keys with disks |
|---|---|---|
| requests and replies | 4.2 | 4.4 |
| to and from backups | 5.9 | 7.2 |
| beats | 0.9 | 0.6 |
| lookups | | 3.0 |
| index entries and hints | 0.3 | 0.8 |
| locating fragments, holders' pings and marks | | 3.5 |
| all | 11.6 | 20.0 |

The index is 4% of them, so batching it further gains little. A debug build's profile by keys is still flat: a third of the control threads' time is in the kernel, and no function of ours has 1%.
Two commits a turn are most of the rest: link and append by keys, open and append with sessions.

**One commit a turn was weighed and not built.** An open is linearizable, and supersedes all earlier handles.

| considered | why not |
|---|---|
| The home answers the open from its copy | It may have lost the notice of a free, or of an open elsewhere, that has been acknowledged |
| The owner answers without a backup | It may have been deposed, and only a backup or a clock can tell it |
| A turn begins on its copy, and its append opens | The only one that saves the messages. But a turn could then list blocks after their free was acknowledged, which is a weaker promise |
