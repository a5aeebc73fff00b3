# RDMA

**The problem.** The fleets that we are meant for have InfiniBand or RoCE, and over TCP a host spends several cores on copying. No card is at hand.
Soft-RoCE runs real verbs in an emulated guest, so correctness can be tested and speed cannot. No option below was timed, because emulation would time only the emulator.

## Who posts

| option | a peer can reach | when memory may be reused | round trips |
|---|---|---|---|
| The reader reads, with a key for the whole arena | every block of every namespace, for ever | at once, since the hash catches a late read | none for each message |
| The reader reads, through a memory window for each transfer | the window | once the window is unbound | none for each message |
| The writer writes, through a window | the window, also after it was hashed unless it is unbound first | once the window is unbound | none for each message |
| **Sends and receives, which the reader paces** | **the one posted receive** | **when the call returns** | one on the socket for each message |

The first breaks "only what it was granted". Windows are optional in cards, and need a second way for those without them. They also turn each grant into state with a lifetime of its own, which a paused peer prolongs.
With the last there are no remote keys, so none can leak or go stale. The borrow checker carries the rest: an operation takes the queue pair by value and the bytes by reference, and gives the queue pair back only on completion.

The price is the round trip, and no overlap between one message and the next. At an assumed 50 µs and 200 Gbit/s, a stream of 2 MiB blocks would keep the wire busy for 60% of the time, before its hashing. Large fetches use up to 32 streams.
If a real card shows that this matters, post two receives at a time.

## Where the seam is

A trait with two implementations, and messages instead of a stream of bytes, would have changed five users and the TCP path's figures. `Stream` was the one interface already, so RDMA went behind it.
A stream between nodes without RDMA has the same bytes on the wire and the same system calls as before. Two things leaked through, and both became part of the interface:

- `sendfile` needs a range of a file and a card needs an address, so `write_mapped` takes both.
- Over TCP a block is best received into a cached buffer and copied past the cache. A card should write it in place. `is_direct` says which is better, and either works on both.

The socket stays, and carries the control frames. So greetings, certificates, cancelling, link rates and injected partitions needed no second version, and `librdmacm` is not needed.
There is one way to fall back: the reader says how many bytes it has. A first draft also let the writer report a failure. That frame could cross the reader's last one and arrive in the next exchange, so it was dropped, at the cost of the reader's 1 s.

## The bindings

| crate | needs to build | licence | without the library |
|---|---|---|---|
| `sideway` 0.4.3, on `rdma-mummy-sys` | CMake and libclang | MPL-2.0, which `tools/check-licences` leaves to a person | starts |
| `ibverbs`, on `ibverbs-sys` 0.3 | CMake and libclang | MIT or Apache-2.0 | is linked to it |
| **Our own declarations, and `libloading`** | nothing | | starts |

`make build` must work with only a C compiler and Rust. A Cargo feature would have given two binaries, where one was asked for. So `verbs::sys` declares 20 functions and the fields that we use.
That interface is frozen by the library's symbol versions, and a test has the C compiler check each offset and constant against the header.

## What it cost TCP

The commit against its parent, alternately, on three virtual machines of 8 cores. Both traces are seed 1 at a quarter of the size, and RDMA is off.

| `tail_ms` | runs of each | before: median, mean (range) | after |
|---|---|---|---|
| `workday` | 9 | 528, 530 (525 to 539) | 531, 535 (526 to 549) |
| `turns` | 27 | 26.1, 29.7 (16 to 67) | 28.3, 30.1 (17 to 52) |

`workday` is within 1%. For `turns` the machines were too noisy to show 5%: the pairs' ratios have a geometric mean of 1.03, with a standard error of 0.06.

## The guests

The tests take about five minutes, also with all three guests on two cores. Two failures were the emulator's. Its UART once lost the first 16 bytes of a command, so commands go through virtio.
And once a kernel hung before it had started any program, so a boot is tried again.

`check --seconds 30 --rate 100 --scale 16 --seed 2` also ran three times to its end while each link went down for one second in four, and found nothing. One run counted 138 reasons for falling back in its logs.
It is not among the tests, because a fourth run outlasted the 300 s that a command may take. The check's last filling of memory had become slow, as it is without RDMA or emulation: near the brim, a session that holds its view gains two blocks a second.

## Wrong guesses

- The first design had the writer wait for its link's rate between messages. The reader would have taken that for a dead path, so the wait comes before a payload is announced.
- A fetch that has another source cancels a stalled stream long before 1 s. The dead path would never have been found out, so a stream that ends with a message 250 ms overdue counts against it.
- The test of a hostile read passed nothing to the wire at first: its own queue pair allowed no reads, and it timed out. It now requires the card's refusal.

On 32 quiet cores, five alternate runs of `turns` then had median tails of 35.0 ms at 8cb426f and 35.3 at 134e479, with ranges of 34.7 to 36.5 and 34.3 to 36.3. So TCP pays about 1%.

## Choosing cards on a GPU host

**The problem**, from reading the choice against how such hosts are wired. Each rail often has a routed subnet of its own, and a front-end card shares one with every host.
Pairs in one subnet always won, so all payloads took the front-end card, and its failure led to TCP and not to the rails. Slow cards that only manage a switch counted like any other.

| option | verdict |
|---|---|
| Use every pair, in a subnet or routed | Two cards cabled back to back have no route, and each try of a dead pair costs a turn up to 1 s. A path that is sure to exist should not share its streams with a guess that adds no rate |
| Use only the fastest class of ports | One card of 400 Gbit/s would beat eight of 200 |
| **Rate each set of pairs, and use the best** | Chosen. Streams take pairs in turn, so a set is worth its slowest pair times their number. Failed pairs are removed before the choice, so each set stands in for the others |

A port that requires a global route header now says so in its address, because both ends must agree on it. Memory is registered with relaxed ordering, which a card that lacks it ignores.
Soft-RoCE can show none of this: the choice and the header have tests on made-up ports, and the new offsets are checked against the library's header. No gain is measured.

Cards are still not chosen by NUMA node. The arena has no placement, so a payload is no nearer to one card than to another.
