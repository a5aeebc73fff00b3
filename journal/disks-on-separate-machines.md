# The disk tier on separate machines

On one machine all hosts share a drive, and no test there can cut the power. So `workday` ran on 16 virtual machines of 4 cores, with etcd on three more, by someone who
had not written the tier. A machine's disk took direct writes at 236 MB/s and reads at 1.9 GB/s, against the trace's cap of 109. The users' summary is in
[The runs on separate machines](runs-on-separate-machines.md#a-working-day-from-disk). Each figure is one run.

## Without faults

`tail_ms` for seeds 1, 2 and 3. The users' page has those of b43af46.

| commit | sessions | by keys |
|---|---|---|
| 29ea804 | 615 | |
| de1d5d0 | 583, 530, 524 | |
| b43af46 | 589, 538, 583 | 635, 600, 651 |
| b43af46, no disks | 8,966 | |
| fec50e6, seed 1 twice | 668, 627 | 736, once |

fec50e6 was slower on the same machines, in the median too: 6.5 and 5.5 ms against 4.8, and 16.5 against 12.1 by keys. Other heavy work ran nearby during its first
run and the one by keys, but not during the second. One run cannot tell a regression from the machines' drift.

Two things were seen and not explained. A node with a disk has 150 to 200 MB more memory outside its arena than one without, which is much beside an arena of 448 MiB.
And the median turn by keys takes 12 to 14 ms, against 5 with sessions.

## The second client

`bench-share` keeps what it expects in memory, so it dies with its machine, and `workday` frees nothing. A throwaway client in Python therefore ran beside it on every host.

- It appended, truncated and freed sessions, put chains and dropped namespaces, about six calls a second. It read other hosts' sessions and chains about as often, and all of them after each fault.
- A block's key named its session, position and write, and its bytes followed from the key. Half of the sessions looked like bf16.
- It logged each change before and after the call, on a file system that kept its contents.
- A judge then took all logs. An answer had to be a prefix of the last acknowledged state or of an overlapping change, with the right length. A lost list was excused only by power loss on all hosts.

The judge can fail. Given the answers from before the frees in place of those after power loss, it reported 1,166 violations. Not told of the power loss, it reported 1,002 lost lists.

## With faults

No run had a wrong block or a violation.

| commit | load | fault | `tail_ms` | missed by the replay |
|---|---|---|---|---|
| 29ea804 | seed 1 | power loss on one host at 60 s, back after 10 s | 823 | 38 |
| b43af46 | seed 1 by keys | the same | 840 | 37 |
| 29ea804 | seed 3 | power loss on all at about 65 s; then the same trace and salt on the old disks | 572, afterwards | 0 |
| b43af46 | seed 3 by keys | the same | 656, afterwards | 107 |
| 29ea804 | seed 2 | SIGTERM to all at 70 s, back after 6 s. Then stop, start, stop, start, free, power loss, start | 8,725 | **38,121** |
| b43af46 | seed 2 | the same, with the engines held until 80 s | 12,581 | 0 |
| fec50e6 | seed 3 | SIGTERM at 50 s, engines held until 60. Then stop, start, free, load again, power loss, start | 12,900 | 0 |

The tails of the last three are the outage. After power loss on one host, its turns stayed redirected, and its replayer's record was lost. The second client did run there again.

**The 38,121 misses.** The first guess was that SIGTERM had left the queue of writes behind. But all 37 turns had been waiting for their nodes, many missed from their first block, and three nodes
had joined 0.6 s after the rest. A stripe with two of those hosts could not be read, and a fetch does not wait for a host that is down. With the engines held nothing was missed, so the bytes were on the drives.
That breaks no promise and the code was not changed; the runbook now says to wait for all nodes.

**Chains that went late.** In the run by keys with one host lost, 23 of the second client's 512 chains were gone at the end. The first went 58 s after the fault, when the disks were 84 to 96% full.
Eviction is the likely cause, and was not shown. Some had been read whole from another host less than 10 s earlier.

**Erasure.** In the three runs of b43af46 and fec50e6 that lost power everywhere, every host's cache file was read with direct I/O about 20 s after the start. All 2 GiB were zeros. Where it was read before the start too, it had held 1.2 to 1.4 GB.

One more run by keys was spoilt: `--start-at` left two hosts too little time to set up, so the replay gave no report. The second client found no violation in it.

**Not covered.** This power loss keeps direct writes and tears no page of 4 KiB. The disks were never slow or failing.
