# Lost packets, and stalls of 200 ms

**Problem.** On [400 machines](runs-on-separate-machines.md#harbors-load-for-each-host), about a thousand turns spent 190 to 240 ms in `resolve`.

**Finding.** On 25 machines with packets dropped on purpose, stalls of that length are TCP's least retransmission timeout. Nodes now set it to 20 ms, and the stalls are gone there.
**It has not been confirmed at 400**, where the pattern was not quite the same.

## The runs

`generate.py harbor --hosts 25`, 29,786 turns, on machines of one core whose speeds differ by up to a factor of two. Packets hold up to 60,000 bytes. Each host dropped 1.6% of those it sent, or none.
No run had a wrong block, a miss or a failed turn. A *stall* is a phase of a turn that took 190 to 240 ms.

| loss | least timeout | `tail_ms` | `p50_ms` | stalls in `open` | `resolve` | `append` |
|---|---|---|---|---|---|---|
| none | 200 ms | 19.3 | 4.8 | 0 | 0 | 0 |
| 1.6% | 200 ms | 238 | 5.3 | 30 | 4 | 314 |
| 1.6% | 20 ms, by `net.ipv4.tcp_rto_min_us` | 57 | 5.2 | 0 | 0 | 0 |

Then two builds without link-time optimization ran alternately, one of them with the socket option `TCP_RTO_MIN_US`.

| loss | least timeout | `tail_ms` | `max_ms` | stalls | cores, all nodes |
|---|---|---|---|---|---|
| 1.6% | 200 ms | 233, 239 | 447, 726 | 364, 384 | 1.28, 1.29 |
| 1.6% | **20 ms** | **56, 57** | 111, 150 | 0, 0 | 1.29, 1.31 |
| none | 200 ms | 21.4, 22.9 | 69, 119 | 0, 0 | 1.31, 1.33 |
| none | **20 ms** | 22.6, 24.4 | 109, 52 | 0, 0 | 1.32, 1.32 |

The stalls move with the timer: `append` then has some 750 waits of 30 to 60 ms, where it had 165.

**The price.** Linux also shortens its delayed acknowledgements, so without loss the hosts sent 4 to 7% more segments. The tail was 1.2 and 1.5 ms longer, but it rose from each run to the next, so that may be drift.
A node without the option may still delay an acknowledgement by 40 ms, and a peer that has it then repeats a packet in vain.

## Why

Most messages are one packet, and nothing follows them on their link. Only a timer can notice such a loss, and with one packet in flight the tail loss probe waits for the least timeout too.

A fetch is better off. Up to 256 KiB come on the link, and the fetcher pings a quiet source after 20 ms. The ping or its answer shows TCP the gap. So `resolve` had about 90 waits of 15 to 30 ms, and only six over 190.
Captures show that each of the six ended with a retransmission, after 218 to 239 ms. In two of them the repair that the ping had set off was seen to be lost as well.

## Other guesses

- **A receive buffer that is too small for such packets.** In the timed part of the first three runs, no host counted a `TCPRcvQDrop`, `TCPZeroWindowDrop`, `PruneCalled` or `TCPWinProbe`.
- **A timer of our own.** None of ours changes with the kernel's setting.

## What is open

At 400 most stalls were in `resolve`, while even loss puts nine in ten in `append`. So that network did something else. Perhaps it loses large packets, and their repeats, on paths that have been idle:
smaller segments halved the stalls there. Or the wait is inside its tunnels, where no option of ours would reach. A run at 400 with captures would tell, but the machines could not be had.

Streams have the option too, but Harbor's blocks are too small to use them. Their gain under loss has not been measured.
On loopback it sets off no timeouts: `turns --shrink 8` on an overloaded machine had none in three runs, and 500 to 783 repeated segments, against 454 to 813 without it.
