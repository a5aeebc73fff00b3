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
