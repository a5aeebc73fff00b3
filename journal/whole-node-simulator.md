# The whole node in virtual time

## The problem

Of the last 356 bugs, [the first simulator](simulator.md) found three. It runs the pure machines of `protocol` under copies of the node's drivers, and the bugs
were in the drivers: who tells whom, after which pause, and what happens if that message is lost. No checker required that a written chunk stays whole, either.

The node has one Tokio runtime, but also 21 calls of `spawn_blocking`, blocking streams, pools of threads, locks held across I/O, `std` instants in 16 files and hash maps in 64.
Several redesigns of those same files were beginning. So the question was where to cut.

## Where to cut

Only the last row was built. The others were weighed by reading the code.

| the seam | changes to the product | not simulated | why not |
|---|---|---|---|
| `Links`, `Streams`, `Etcd` and `Drives` behind a `Platform` | dozens of files, and a lint for ever | all of `transport`, `disk` and etcd's client: 14,000 lines | Blocking threads still need a scheduler, and a thread that parks under a real lock hangs the run |
| madsim or turmoil in place of Tokio | every use of threads and blocking sockets | the same threads | The data path would have to become async |
| the C library's functions, interposed | `rustix` would have to call the C library | nothing | Cargo's features would change the production build too, and a missed raw call goes unnoticed |
| the real binary under `ptrace` | none | nothing | An estimated 8 µs for each call, clocks included, and 500 processes. It would run any old binary, which is tempting |
| **system calls, trapped in the same process** | **none** | the allocator, `main` | |

Linux can hand a thread's system calls back to it as a signal (`PR_SET_SYSCALL_USER_DISPATCH`). That catches the C library, `rustix` and inline assembly alike.
Everything that blocks ends in a futex, a sleep or a socket, so locks, condition variables, Tokio and its blocking pool need no thought. A call that is not simulated ends the run with its number.

So production pays nothing: it is the same code, and links neither crate. Nor is there anything for a lint to ban, since a raw clock, thread or hasher is simulated like any other.
The price is 250 lines of `unsafe` machinery in `cpu.rs` and `heap.rs`, and that it runs only on x86-64.

## What it took to make one process look like many

| obstacle | answer |
|---|---|
| Real threads that pass a baton cost two switches of the real kernel | `clone` makes a fiber, on the stack and the thread-local block that the C library has prepared. A switch loads the stack and `fs` |
| Statics: a pool of workers, Tokio's signal pipe, `parking_lot`'s table, the log's subscriber | Each process has a copy of the program's `.data` and `.bss`, 25 KB, which is swapped at a switch. SimGrid does the same. So a new `static` needs no seam, and SIGTERM reaches one node |
| Those copies must start empty | The run begins in `.init_array` of a new copy of the program, before `main` or the test harness has touched anything |
| A kill must run no destructor and leak no memory | Its fibers are never run again, and its heap, which is one range, is unmapped |
| The clock is read without a system call | `clock_gettime` is replaced at link time. `rustix` looks for the vDSO itself, and is told that there is none |
| `foldhash` takes its seeds from addresses | Stacks and heaps lie at fixed addresses, and its global seed is overwritten. The test of determinism passes with address randomisation on |
| A replay with more logging must be the same run | Writes to the log, and calls about memory, draw no random number and take no time |

The kernel's tests and the first four stories passed on their first run. The first surprise came minutes later: the client began to ask for `ulimit -f`, and the kernel answered every limit alike.
A wrong answer from the simulated kernel is the risk of this design. A missing one is loud.

TCP is a model of what a program can notice: order, backoff, windows, resets, probes, `TCP_INFO`. So a partition loses packets, and relays, keepalives and stale connections after a power loss are the real code's business.
Files are real, on tmpfs, and each call waits for its simulated drive. A power loss undoes a random number of each file's latest unsynced writes.
etcd is a model of 300 lines that speaks gRPC, so hedging and watches are real too. It is one process: the loss of one member, and rollbacks, stay with the tests on real processes.

## The checkers

`promises` is `tensorkeel check` itself: the same load, episodes and judge, behind a trait for the cluster. It leaves out the faults that need real processes: engines, flipped bits of memory, single members of etcd.

`endurance` is the checker that was missing. Three agents repeat each call until it is confirmed, so their model is exact. A round has one fault within the parity, 75 s of rest, and mostly an audit:

1. The directory lists exactly the model's sessions.
2. Nothing is written for ten seconds.
3. No drive has bytes of a block that nothing lists. Blocks carry marks, and the files are searched for them.
4. Every chain, one key of each alone, and every session is found by keys.
5. Memory is flushed, any one host is killed, and every block is still read. That is what "whole" means, without any knowledge of stripes.

The hard part is what is owed, since an append is acknowledged before it is written. A block is owed once its host has had an empty queue and has reported none left out.
That rule was wrong twice, and both times it first looked like lost data:

- A parent's free takes its blocks out of the queue, unwritten, and its fork writes them later. 4% of the seeds then "lost" a fork whose host died in between. Inherited blocks are now owed only once they were seen on a drive.
- A host can count a block as left out before its call returns.

Four more failures were the audit's, and the documents allow each: an `Unconfirmed` fork that lands after its child's free, a cut during a fault that keeps its whole chunk,
a fork that is found only in part by keys once its parent is freed, and a broken drive that nobody has used since, and so nobody has noticed. Nothing reads an idle drive of the cache.

`promises` needed two allowances. After a partition that loses packets, TCP has backed off for seconds, which the judge took for a turn that fell back without a cause. So the fault's record now lasts that much longer.
And snug memory is not run on full or slow drives, where 3 seeds missed blocks during an overfill. Those were not traced.

## Does it find bugs?

Eleven fixes were taken out one at a time, on the code from before marks. Most no longer revert cleanly, so the lines that give each its effect were removed.
The list was fixed before any was run, and the campaign is the ordinary one. Two things were added with the list in mind: a drive that stays broken, and a quicker look at what is written.
Each got one minute on 7 cores of a busy machine, in the profile of the tests, which is 28 to 60 seeds. With no fix taken out, seeds 0 to 31 passed.

| the bug | kind | seeds that failed | core-seconds to the first |
|---|---|---|---|
| [cut blocks stay on disk](bugs/cut-blocks-stay-on-disk.md) | liveness | 28 of 60 | 42 |
| [a restarted home hides its sessions' keys](bugs/restarted-home-hides-session-keys.md) | keys | 20 of 37 | 42 |
| [a failed drive is never made up for](bugs/failed-drive-is-never-made-up-for.md) | placement | 5 of 36 | 35 |
| [stripes stay wide](bugs/stripes-stay-wide.md) | placement | 3 of 53 | 63 |
| [one of two drives fails](bugs/one-of-two-drives-fails.md) | placement | 1 of 28 | 350 |
| [a fork hides its parent](bugs/fork-hides-its-parent.md) | keys | **none** of 44 | |
| [a dead writer leaves keys unhinted](bugs/dead-writer-leaves-keys-unhinted.md) | keys | **none** of 29 | |
| [a repair is not resumed](bugs/repair-is-not-resumed.md) | placement | **none** of 42 | |
| [a silent holder stays excluded](bugs/silent-holder-stays-excluded.md) | placement | **none** of 32 | |
| [a rolling restart misses forks](bugs/rolling-restart-misses-forks.md) | liveness | **none** of 37 | |
| [a dead forker leaves no reference](bugs/dead-forker-leaves-no-reference.md) | liveness | **none** of 40 | |

The six misses had about 8 core-minutes each, where ten minutes of 32 cores are 320. So they are not shown to be out of reach. Two probably are, since the audit excuses what a host had not written when it died.

It also found what nobody knew: [two ways for a repair to pass over a fork](bugs/repair-passes-over-a-fork.md), in the first two minutes on 32 cores, [keys that stay without hints](bugs/deaf-owner-leaves-keys-unhinted.md),
and [the cost of one death](bugs/one-death-reads-every-chain.md).

One failure is not explained. In 110 seeds after the repair's fix, one lost a fork whose parent had been freed before it was written. The forker's drive hung, and it was killed 0.3 s later.
It may have died in the middle of writing the chunk, which the audit would wrongly take for written. No campaign of an hour has been run yet.

## Speed

All figures are for one core, in the profile of the tests (`opt-level = 1`). A release build was not measured.

| run | simulated seconds a second |
|---|---|
| `endurance`, 3 to 8 hosts, 32 at once on a quiet machine of 32 cores | 63 to 75, or about 200 seeds a minute in all |
| `promises`, about 450 calls a second | about 1 |
| `scale 50` | 3.5 |
| `scale 500`, in 2.5 GB | 0.2 |

Over half of the time is the node's own code, and most of that is heartbeats. The trap was a fifth: replacing `epoll_wait`, `recv` and `send` at link time cut one seed from 14.7 s to 9.5 s, on a busy machine, with the same trace. Swapping statics is under a tenth.

A seed gave the same trace on two machines, from checkouts at different paths. Another profile may not, because `foldhash` also mixes in the depth of the stack.

An idle host sent 161 messages a second among 50, and 177 among 500, before marks and seats.

## What runs in CI, and what has gone

The stories run with two seeds each. No seed of a campaign does: any change of the node deals all seeds anew, and about one in a hundred still fails, so that would be a flaky test.

The first simulator's drives are deleted, with their copied driver. Its three plain stories now run on whole nodes, and its two about frees stay without drives.
Three of its four safeguards were already turned off in the marks' own campaign, and the fourth has a unit test. Its other drivers stay. The exhaustive models run on the same hosts, and about 40 safeguards are each found by its random seeds in milliseconds,
which whole nodes could not do within a test's time.
