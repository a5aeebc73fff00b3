# Replaying one trace on many machines

**Problem.** The replayer keeps one model of each session in one process. On separate machines no process sees all of a session's turns, yet they must
run in order and every answer must be checked.

**What a block must be.** Blocks are numbered in the order of the trace, and number and salt give key and bytes, so each machine derives the same
model. The price is that a key which is stored again gets the same bytes.

**Order** (reasoned; only the second was built).

1. Poll `read` until the session has the expected length. It needs no other connection, but it adds a call to each change of host, starts the fetch by
   another path than an engine would, cannot tell a rewind from a turn that has not landed, and trusts the layer under test.
2. The replayers tell each other when a turn has ended. The layer sees the same calls as on one machine, and since the notice says whether the turn
   succeeded, the next host can demand the exact list.

**What the machines showed.** The figures are in `runs-on-separate-machines.md`.

- A partition of two hosts in eight took a shard's quorum, and its bystanders waited 10.6 s for the heal. Groups are neighbours on the ring, so hosts that fail
  together, such as a rack's, should not be neighbours. Nothing arranges that yet.
- Spare copies, which are made when the *machine* is idle, did not help when the *links* were the limit: 1.51 times the floor against 1.53, for 2.5 times the traffic.
- A node whose clock had gone back a day rejoined after a restart, though incarnations are seeded from the clock.
- Dead links between single pairs of machines stopped the set-up of 136 hosts in 400. The five that were looked at each had a dead link, by the network's
  own account. A shard changes hands when its *backups* lose the owner, and nothing else. [Detours](dead-links.md) now cover this.
