# How long a newcomer waits

**The problem.** From a fresh clone, with empty caches, two cores and no root, `make demo` took 9.5 minutes and `make test` 31. Nearly all
of it was compiling. The demo built the node and then the Python extension in release, and installed the tests' tools. The tests
built everything three times: for Clippy, for themselves, and in release for Python's.

**Measured** once each, on a busy machine, so compare processor time:

| the node and the extension | processor time to build | the demo's median turn at home |
|---|---|---|
| release, with the rest of `make demo` | 970 s | 1.0 ms |
| `opt-level = 1` | 550 s | 1.4 ms |
| `opt-level = 0` | 250 s | 20 ms |
| **the same, but for `core` and the hashes** (`quick`) | 220 s, and 280 s with the rest of `make demo` | 6 to 9 ms |

**The choice.** The demo and Python's tests use `quick`, and the demo says that its times are not the real ones. Once there is a release
build they use that, so `make demo` never swaps a slow extension in under somebody who measures. CI makes one first.

Rust's tests stay at `opt-level = 1`, since they move real bytes. Their dependencies were at 2 through `package."*"`, which also optimised
`syn` and every macro. Naming the four that matter, and turning off local LTO, took Clippy from 270 s to 120 s on the clock, and the tests'
build from 520 s to 400 s. The cluster's tests took as long as before, 290 s. The node's and the simulator's took about 10 s more each.

**What went wrong.** `quick` inherits from `release`, and silently took on its thin LTO when that was added: 390 s instead of 280. It now turns that off.

The same trial found three tests that passed only for root, because some kernels refuse anybody else a filter on a TCP socket.
They now drop packets with `IP_MINTTL`.

On two cores, a test of drains also failed in 2 of 6 runs, and in 10 of 74 under stress. It asked a restarted host what it still held before that had
read the catalog, until when a node counts every file on its disk. It now asks the catalog at once and waits for the node's count: 0 of 91 failed.

## A later trial

Again from a fresh clone, on two cores and without root, by the README and the pages that it links to. The machine was very busy.
`make demo` took 416 s of processor time, `make build` then 1,530 s, and `make docs` 44 s. They left 3.6 GB. The README's times were a little short, and were raised.
The Python examples of the README, the quick start and `python.md` all ran. A session, a key and weights outlasted a stop of the whole cluster.

| stumble | now |
|---|---|
| `metadata backup` and `forget` did not find the etcd of `tensorkeel up` | They read the settings that it leaves, as `doctor` does |
| `doctor` warned of an old etcd once for each member | Once for each release |
| `sessions expire` unpinned without a word | It says so |
| `sessions --home` with a mistyped node listed nothing | It is an error |
| "1 blocks", and `status` called views "pins" | Mended in the operator's commands, the demo and Python |
| No page said how to try disks with `tensorkeel up`, or that it cannot restart | They do |
| After a drain from four hosts to three, `explain` said that all blocks would outlast a host. Killing one host lost them all | It counted fragments, of which that host had two. It now tries the loss of each host. Such stripes are still not cut anew |

One page gave a takeover half a second and another a second. On four hosts, unoptimised, we timed an append whose shard's owner had just failed, ten times each.
It took 15 to 127 ms after a kill. After a pause it took 266 to 423 ms, and once 8. So both pages now say half a second.
