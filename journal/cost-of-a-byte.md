# What a moved byte costs

**The problem.** A host spares about eight cores for a node and its ranks, so processor time for each byte decides the tail. This follows each path's passes over a byte.

All figures are seconds of processor time for each GB (s/GB), on a virtual Zen 5 over loopback, at a load average of 50 to 160. Equal runs differed by a third.
So single passes are shares of a `perf` profile, and totals are ranges of alternating runs of `bench/real_turns.py`. "Before" is 79ff7620. The later builds have no LTO.
**No wait was measured on a quiet machine.**

The release's build of b0b959e5, which has all of this but RDMA's batches, gave these in one sitting at a load average of 90:

| | s/GB | the goal | the wait, ms | the goal |
|---|---|---|---|---|
| 6.4 GB to a new host, all processes | 0.22, 0.33, 0.21 | 0.38 | 422 to 788 | 280 |
| the same with TLS | 0.64, 0.53, 0.56 | 0.60 | 931 to 1,129 | 420 |
| 1.3 GB from the drives, the nodes | 0.82, 0.92, 0.77, 0.59 | 0.5 | | |
| 1.3 GB to the drives, the nodes | 1.01, 1.02, 1.08 | 0.9 | | |

## A fetch over TCP

The limit is one pass by the kernel at each end, and one store: 0.25 s/GB for a bare `sendfile` into a buffer in cache, and 0.03 for stores past the cache.

| pass | before | after |
|---|---|---|
| the source: `sendfile` and TCP, which on loopback includes the receiver's | 0.09 to 0.15 | 0.08 to 0.13 |
| the receiver's kernel: its copy, TCP and waking | 0.10 | 0.10 |
| hashing, for the version and for the leaves | 0.062 | **0.018** |
| storing in the arena | 0.032 | **0.014** |
| the control thread | 0.02 | 0.02 |
| eight ranks, mostly Python for each batch | 0.02 | 0.02 |
| **6.4 GB to a new host, six runs each** | 0.31 to 0.41 | **0.23 to 0.33** |

Receivers alone went from 0.19 to 0.25 to 0.13 to 0.18. At that cost eight cores need 120 to 160 ms, and the source's four 125 to 210.

**One pass for two digests.** XXH3 reduces each KiB to eight sums that depend on nothing before it. If a block's eighths are whole KiB, the version and the leaves share those sums.
The digests do not change. Other lengths, and processors without AVX-512, keep the library's two passes.

| one core, GB/s | both digests, in cache | with the stores | one digest of 64 KiB pieces, from memory |
|---|---|---|---|
| the library | 12 to 15, half its rate for one | 11, by the profile | 14.7 |
| one pass, AVX2 | 28 to 33 | 13 to 20 | |
| one pass, AVX-512 | 57 | 17 | 16.9 |
| and stores of 64 bytes instead of 16 | | **27** | |
| and prefetching 1; 4; 8 KiB ahead | | | 19.3; **20.4**; 20.0 |

The version for AVX2 would serve Zen 2 and 3. It was left out so as to have one kernel. Steps of 1 KiB between hashing and storing gave 20 GB/s, where 4 KiB gave 27.
In a build without LTO, a zip of iterators in the loop of stores became a call for each line, and cost 0.06 s/GB. It is now a plain loop.

**Full packets.** With `TCP_NODELAY`, every acknowledgement pushes out whatever remainder is queued. Corking a large payload took a bare loop from 27,000 packets a GB to 20,400, of which 15,300 are full ones.
Its time fell from 0.32 to 0.39 s/GB to 0.26 to 0.29 in two sittings, which is near the noise. Pieces under 256 KiB are not corked, since on a slow link the remainder would wait for the next.

**In vain,** each within the noise or worse in seven to nine alternating runs of a bare loop: receiving in place and hashing afterwards, `SO_RCVLOWAT`, `MSG_WAITALL`, larger socket buffers, `TCP_NOTSENT_LOWAT`, and `splice` by a pipe of 1 MiB.
That last one looked a fifth better in a single run.

What is left is the kernel's. About a quarter of the source's time goes to handling a huge page as pages of 4 KiB.

## When to pack

`auto` went by the idle processors of the whole machine, always packed up to 50 Gbit/s, and treated fp8 like bf16. An independent tester (a model) had measured these, with a core for each 25 Gbit/s: raw 210 ms, bf16 258, fp8 299.
Packing costs the dearer end 0.28 s/GB for bf16, which saves 31%, and 0.35 for fp8, which saves 13%.

It now goes by the node's own processors: bf16 with one for each 12.5 Gbit/s, and fp8 with two. So it takes at most two thirds of them, or a third. These thresholds follow from those costs, and were not timed again.
Eight cores no longer pack fp8 at 100 Gbit/s, and two cores nothing at 50. `agents` packs nothing, before or after: it has two cores for 100 Gbit/s, and no drives to make it pack in memory.
`workday` still packs, because its links are scaled down and its cores are not. A real host with eight cores and 200 Gbit/s would not, and would have a longer tail.

## TLS

rustls's unbuffered interface still copies a byte on its way into a record and out of it, and a stream then copied it again. ring's AES-GCM does 7 to 9 GB/s here, and aws-lc's 13 to 14.

| | s/GB |
|---|---|
| before: 3.1 GB, six runs; 6.4 GB, three | 0.99 to 1.15; 0.83 to 0.99 |
| only aws-lc as rustls's provider, by the tester | a tenth less |
| **rustls hands over the keys, and aws-lc seals from the arena** | 0.58 to 0.92; **0.57 to 0.71** |
| the limit: a bare loop with records of 16 KiB; of 256 KiB | 0.51 to 0.63; 0.46 to 0.60 |

The source spends 0.13 in the cipher, and 0.07 on the kernel's pages and copy. The receiver spends 0.10 in the cipher, and then what a plain fetch does.
A record is opened into the buffer in cache, and not into the arena, since it is hashed there and stored past the cache anyway.
At 0.30 s/GB the source's four cores need 475 ms for 6.4 GB, so **420 ms was not reached** on the busy machine.

Records stay standard, so the tests have rustls as their peer, also for changes of keys. Larger ones would save a tenth, for a protocol of our own.
Handshakes and control links keep ring. aws-lc adds about three core-minutes to a build, needs only a C compiler, and has allowed licences. A small program with it linked against glibc 2.28 through Zig, and sealed at 0.073 s/GB.

## The drives

The plan was to receive fragments straight into the arena, and to delete the reader's buffers. **That was not built,** because the profile shows that they are not the cost.

| s/GB before: 1.3 GB of bf16, 3+1 on four hosts | read | write |
|---|---|---|
| unpacking; packing | 0.08 | 0.13 |
| hashing and storing; verifying | 0.08 | 0.04 |
| parity, with clearing its buffer | 0.015 | 0.07 |
| the holders' checksums | 0.03 | 0.04 |
| the kernel's copy and pages at the sender | 0.04 | 0.09 |
| **the kernel's copy at the receiver** | **0.03** | 0.07 |
| the holders' copy into whole pages | | 0.10 |
| pinning pages for direct I/O | 0.03 | 0.06 |
| packing idle chunks in memory, with two copies | 0.05 | |
| waking, TCP, the drive's driver, the control threads | 0.23 | 0.47 |
| all nodes | 0.59 | 1.07 |

Real fragments are packed, so they cannot be received in place. Streaming them through a buffer in cache would still need that copy, which costs the same for each byte as a fetch's. It would gain about 0.03 in unpacking.
It would also have to read a chunk's fragments in order, and so give up reading whichever come first.

The faster hash and corking apply here too. The nodes' totals in six alternating runs were 0.59 to 0.93 before and 0.41 to 0.79 after for reads, and 0.90 to 1.18 and 0.76 to 1.20 for writes.
The medians after are 0.61 and 0.99, so **the goals of 0.5 and 0.9 were not reached** on the busy machine. That build also had the buffers below.

**Buffers on huge pages failed.** Mapping large buffers apart, and keeping 160 MiB of them, removed the pinning. But a first read of 256 MiB went from 1.4 to 2.5 to 5.2 s/GB.
By the count of faults, a fresh huge page took this virtual machine over a millisecond. Bursts of writes spent on clearing pages what they saved.

Packing in memory goes through a vector of the chunk's size. That no longer fits a cache, which probably explains why it costs more with large chunks. Packing into the arena would save at most 0.03, and would have to reserve before it knows the size.

### On a quiet machine

`bench/real_turns.py --disk 3GB`, in a release build with chunks of 16 MiB, on a processor without AVX-512. Each row is one run of three writes and four reads of 1.3 GB. **Both goals are missed.**

| the nodes' s/GB | write; the goal is 0.9 | read; the goal is 0.5 |
|---|---|---|
| as it is | 1.46 to 1.66 | 0.77 to 1.22 |
| without `fringe`, as with a real host's heap | 1.30 to 1.37 | 0.86 to 1.16 |
| with `packing = "never"` | 1.24 to 1.39 | **0.57 to 0.65** |

Only one part of a read is large: packing idle chunks in memory, at 0.16 for the code and 0.18 for its two copies. It begins when a node reads back a third of its memory in five seconds.
This benchmark does so with 1.9 GB. A host with 300 GB would need 20 GB/s, so the last row is its usual cost. Packing straight into the arena should save about 0.15 of the rest, and was not built.

| by the profile, s/GB | write | read |
|---|---|---|
| packing; unpacking | 0.16 | 0.10 |
| hashing for versions, leaves and checks | 0.20 | 0.09 |
| the kernel's two copies | 0.23 | 0.12 |
| the holders' copy into whole pages; the store in the arena | 0.18 | 0.04 |
| the holders' checksums | 0.06 | 0.04 |
| parity, and clearing buffers | 0.12 | 0.05 |
| pinning pages | 0.04 | 0.03 |

No one change would reach either goal. A holder could receive into aligned pages once it has placed the record, and a chunk that the node has just hashed need not be verified. Those are 0.2 together.

## RDMA

A stream had one message in flight, for one block, and asked for each over its socket. With `link_rate` a message had 256 KiB.
Now a writer says where its bytes have gaps, and the reader posts up to 128 receives and 4 MiB at once, so that no message spans a gap at either end. Only the last one wakes it. A booking may take half the link's burst.

`bench/rdma_counts.py` gave these, on a stand-in for a card that leaves bytes in cache. They are three fetches of 256 MiB after a first one, in both nodes. The limit is one hash, 0.05 to 0.09.

| | KiB a round trip, before; after | s/GB before | after |
|---|---|---|---|
| blocks of 2 MiB | 2,048; 4,096 | 0.12 to 0.20 | 0.08 to 0.11 |
| with `link_rate` | 256; 4,096 | 0.37 to 0.49 | **0.08 to 0.11** |
| blocks of 57 KB, with `link_rate` | 45; 2,702 | 0.62 to 1.00 | **0.16 to 0.25** |
| blocks of 16 KiB | 256; 2,048 | 0.57 to 0.77 | 0.27 to 0.30 |
| an arena over the card's `max_mr_size` | 256; 4,096 | 0.29 to 0.47 | 0.08 to 0.12 |

Gathering a chunk into one message would need as many entries in a request as it has blocks, and cards allow about thirty.
Completion queues now take a random one of the card's vectors. Neither that nor the traffic class can be measured without a card.

On Soft-RoCE, 19 of the guests' 20 tests pass. The one for fragments bounds the bytes on TCP, and exceeded that on the busy machine both with batches and without: 1.9 and 5.0 MB, and 4.0, against 0.8.
No payload fell back, and the bytes grew with the test's time, so they are probably heartbeats. The short check once took over its 300 s on two emulated processors. On four it took 193 s, and 215 before.

**Not done.** Each stream still has its own queue pair, so a first fetch makes 8 to 16 at each end, and costs 0.13 to 0.39 s/GB here. Sharing one would need tags, since a receive takes whichever message comes next.
Fragments are not in the arena, so they still go through buffers of 256 KiB.
