# Membership, encryption and floods

The aim was mutual TLS that costs a turn almost nothing, where a node has up to a thousand mostly idle links and makes each on some turn's path.
All figures are from a machine with a load average above 100, so only CPU times are quoted. They come from the examples `link_cost` and `fetch_rate`.

## The handshake

**A wrong guess.** The first version took rcgen's default key for P-256, and every test passed. `link_cost --secure` then showed 2–3 ms
of CPU for each end of a new link, where 0.2 ms was expected and a plain link takes 26 µs. A profile showed P-384, for which ring has
no special assembly. Naming P-256 brought it to 330–430 µs, of which the two signature checks are the largest part.

Reasoned, not built: resumption helps only a second connection between one pair, and the first ones are the many. Remembering verified certificates would save
one check in two, but only where nodes share a key. Dialling every peer at start would take the cost off the turns, at 80,000 links for 400
hosts whether needed or not. The tail did suffer, and a [form of that](#links-made-ahead) was built.

## Links made ahead

With security on, `harbor`'s tail was 19% longer, against a goal of 10%. There were two suspects, the handshakes and the cost of each record.

**Handshakes.** The kernel's count of connections showed about 5,500 new links after the set-up, of 80,000 in all, still trickling in when the trace ended. That is as many as there are
turns in the slowest 1%, and each adds two ends' handshakes to a turn of about 1.6 ms. So a node that has needed links to half of the members now dials the rest, one every 20 ms (`links::mesh`).
It at most doubles a node's links, and an idle cluster dials nothing. No link is then made in the timed part.

| `harbor`, seeds 1, 2, 3, in turn on one idle machine | `tail_ms` | `p99_ms` | the tail's open, ms | nodes' cores |
|---|---|---|---|---|
| secure, links on demand (54f7831) | 5.91, 4.03, 3.99 | 4.50, 3.42, 3.43 | 1.23, 1.27, 1.31 | 12.7, 12.0, 12.1 |
| **secure, links made ahead** | **3.94, 3.55, 3.47** | 3.35, 3.10, 2.97 | 1.01, 0.94, 0.88 | 12.3, 11.6, 11.2 |
| not secure | 4.60, 6.23, 3.75 | 3.16, 2.87, 2.72 | 0.87, 0.80, 0.74 | 11.1, 10.4, 10.0 |

Security is not a gain. Each run without it met a stall of 33 to 59 ms, which a tail of 3 ms cannot absorb, and in seed 1's round the vCPUs waited for their host. `p99_ms` is the steadier guide: 6 to 9% more.
A later set at b06c456, on a more disturbed machine, had tails of 10.3, 4.9 and 3.8 ms with security against 7.7, 5.3 and 4.3, and `p99_ms` 17% to 120% more. There too every run without it stalled, which is not explained.

We looked for that stall on 18 cores of a shared, overloaded machine, and **did not find its cause**. By reading, nothing that changed between cbbb8a2 and 54f7831 runs in `harbor`'s timed part: its sessions never reach the megabyte
that makes an offer. An older binary and a recent one, alternately, had tails of 8.6, 12.0 and 17.3 ms against 10.8, 8.3 and 60.7, and a run with security 17.5. Every run had waits of 45 ms or more, at no fixed time.
In those that we looked into, the replayer's threads were runnable and waiting for a processor, so that machine hid what we were looking for. Major faults and stolen time were next to nil in them.
One guess was half right. A run leaves 79,000 sockets in `TIME_WAIT`, and a minute later the kernel drops them all within some 25 ms, which can be in the timed part of a later run. Of three runs that met this, one showed it, with 16 processors held for up to 8 ms.
It cannot explain seed 1 at b06c456, which followed no such run. Still, leave 70 s between runs of `harbor`.

- Starting at a quarter of the members, one every 50 ms, was tried first. It ended only just before the timed part, and by our count `harbor-1000` would pass a quarter in mid-run and make 350,000 links that it never uses.
- Without TLS it changed nothing over loopback (2.81 and 2.73 ms, one run each), so it is off there. On a network with dead links it might find them before a turn does. That was not measured.

**Records.** Profiles of both, side by side, put the remaining 6 to 8% of processor time in rustls's bookkeeping and its allocations, and only a third of it in AES and GHASH. It is spread over twenty functions, as cache misses would be: each of 160,000
ends is cold when its message comes. Taking the keys out of rustls and sealing records ourselves might save half. That would be home-made cryptography for 0.4 cores in 400 hosts, so it was not built.

## Idle links

Links use rustls's unbuffered interface, so that they still share one read buffer and keep none while idle: 5.2 KB for each end, against 1.0 KB without TLS.
The usual connection, which keeps a read buffer each, was not measured. A round trip of small messages showed no cost above the noise (10–17 µs against 14–17 µs),
since all that is queued for a peer becomes one record.

The price is that rustls joins a fragmented handshake in place, over the records' headers. The first draft found the end of a record by
walking those headers, which reading rustls's source showed to be wrong. A cursor now counts bytes as they are read, and tests fragment and mangle handshakes.

## Payloads

Payloads are now [encrypted by default](bugs/blocks-cross-a-secured-cluster-in-clear.md). Where both ends turn that off,
a stream proves both ends by TLS, carries its greeting inside, and then goes on in the clear, so that `sendfile` and reading straight into the arena still work.
The greeting names the callee, so a stranger who relays a handshake to another member gains nothing. Fetching 512 MiB costs 0.31–0.41 CPU s/GB without
certificates, 0.36 with them, and 1.15 encrypted. The kernel here has no TLS offload, so that was not tried.

Encryption is agreed through ALPN, and wins if either end wants it. A field in the greeting could only have been refused, and the setting could then not be changed node by node.

## Floods

Anybody can make a node do a key exchange and a signature, and the control thread also renews leases. Reasoned: 4,096 waiting callers at
0.1 ms each outlast a lease. A thread for handshakes would add two wake-ups to every new link. Instead handshakes take turns, and one
that closely follows another first lets the event loop go round. A lone handshake does not wait at all.

A cap on unknown callers that refuses newcomers would let a flood lock members out, so a newcomer displaces the oldest caller from the most crowded address.

## Engines

A quota by connection is evaded by connecting again, so it is by process. It counts a block once for each view, because counting distinct
blocks would need a map on every resolve. Requests are administrative unless listed, so that forgetting one fails safe.

## Do the tests notice?

Five safeguards were switched off together: the cap on unknown callers, the pause between handshakes, the check of the members' name, a peer's share
of the serving threads, and the check of a local peer's user. The six tests that concern them failed, and the other tests of security passed.

## Who administers

An engine that ran as the node's user could delete versions and drain hosts. In containers both are usually root.

| option | why not, or why |
|---|---|
| A connection asks for it, as `connect(admin=True)` | It needs a new greeting and changes every caller. The caller grants itself the right, so the operator decides nothing |
| A token or a second socket, which engines' containers do not mount | It contains a hostile root in a container. But an engine can already spoil the whole arena, and the command would have to find one more file |
| Only `admin_group`, with local clusters naming their own group | That group also gets the socket, so `up` would open the arena to everybody in a shared primary group |
| **The node's user is like any other, unless `admin_own_user` is set** | Chosen: one condition, by what the kernel says. Local clusters set it, so no test of theirs changed |

Root stays an administrator beside a node that is not root, so `sudo tensorkeel drain` works with the systemd unit as it is.
