# Leases, fencing and handover

## The problem

Promise 3 says that once a new token is issued, no write with an older one ever becomes visible. The usual fencing token (Chubby's
sequencers) is weaker: a server rejects an old token only after it has *seen* the new one. And the target has 250,000 blocks created a second, so
etcd cannot be on the path of a write.

What we took from others: from Delos, that a log needs only a one-way seal, with all consensus left to a versioned register; from CockroachDB's leader
leases, that liveness is kept for each pair of nodes and not for each group, and not in a central record whose failure would stall everybody.

## The rule

A write commits on the owner plus either backup. A successor (1) writes an intent, (2) seals the owner or else every backup, (3) takes the longest
state as the cut, (4) stages it on the new members under a fresh id, and (5) swaps the record. Every quorum contains the owner and a backup, so after (2)
every quorum has a sealed member. Whatever committed before is in the cut, because the sealed member of its quorum had it. Nothing commits afterwards.

The lease only says when a backup will help with (2). A wrong guess about time costs a needless takeover or a late one.

## Where this departs from the first plan, and why

All of these were reasoned before they were built; `bugs-found-by-simulation.md` has what the reasoning missed.

**Backups keep no log.** The owner has an entry before any backup does, so an entry that a backup accepts is on a quorum already. The backup applies it at
once. There is no commit index to propagate, nothing to roll back, and "the longest log" is "the highest index".

**One backup is sent an entry first.** This came later, and was measured: see `cost-of-a-turn.md`. It only delays messages, so the rule above is untouched.

**Whole states are staged, not differences.** The directory lists runs, not blocks (see `content-addressed-runs.md`), so a Harbor shard is about 70 KB. Sending differences
would need retained logs and a second path for when they do not reach back far enough. The same whole state also catches up a backup that missed entries, so a backup
that is paused while etcd is down costs its owner no memory.

**The third seat is filled in the same handover.** The plan was to take over with two members and refill afterwards. But a successor already heartbeats its own two backups, so it
knows that they answer, and a second handover would be a second stall.

**Exactly-once is general, not a rule of appends.** The plan numbered appends within an epoch. Attacking it showed that the other writes need the same:

- a duplicate `open` that lands late takes the session back from a host that opened it afterwards;
- a duplicate `fork` that lands after the child's free lists freed blocks again;
- an append whose reply was lost, retried after another host has opened and truncated, would be told "nothing was written" although it had been visible.

So each shard keeps a receipt for each requesting node: the verdicts that it has not yet seen, and a floor below which nothing runs. That costs about 64 bytes for
each pair of node and shard replica. A requester never abandons a write: when its caller leaves, the retries become a cancellation under the same id.

**A free names the incarnation.** Receipts do not help across hosts. A's free times out, the caller repeats it on B, reopens and appends, and then A's free lands. So a
free first learns the incarnation (from the local copy, or with one more round trip), and engines send absolute deadlines so that a node which wakes from a pause does not start it.

**A backup seals itself last.** If only one backup is deaf to the owner, it asks the other, which still grants the lease and refuses. Nothing has been damaged. The other order would leave
a healthy shard with one backup and force a handover.

**An owner that hears nobody does not go on alone in a cluster of more than two hosts.** See [below](#a-node-that-hears-nobody).

**A move has no "ready" entry and its abort raises no epoch.** The target itself freezes, commits and acknowledges, under its own incarnation, so there is no window in which one process holds the bytes and
another vouches for them. Receipts already stop a refused append from landing later, so an aborted move need not cost the engine its handle.

**No etcd leases at all.** A member record says which process is newest, not whether it runs. A node at rest sends etcd nothing.

## Groups

An owner's backups are the next two members on a ring that answer and stand on other hosts. So a node heartbeats about four peers at any cluster size. The price is that two neighbours
failing together make the first one's shards unavailable. Random groups would spread a takeover's load better, but with them *every* pair of failures stalls some shard.

**Racks.** A shard can be sealed through its owner or through both backups. So it is enough that no backup shares the owner's rack, and two racks will do, where a majority would need three.

**Stranded shards.** In `harbor-faults` four shards lose their owner and a backup. The replayer now matches each turn to its shard (`groups` in its report), and all long waits of bystanders are theirs.
Calls to such a shard used to end after 5 s. When both members refuse connections there is nothing to wait for, so they now end after 1 s and say why. Our first matching excused turns only
while their shard was down, and showed waits of 3.3 s afterwards. Those were the charge for recomputing: once both hosts restart the shard begins empty, and its sessions are missed although their
homes still have the bytes. A home's list is not proof that nothing was freed or cut since, so we do not restore from it.

## A node that hears nobody

At first an owner that heard nobody waited ten terms, and then went on alone at any size of cluster. The wait gave its backups the first chance. But if they could not reach etcd they could not use it.
On [separate machines](runs-on-separate-machines.md#an-owner-alone-and-then-without-power) such an owner then lost power, and its shards began empty although both former backups had never stopped.

| option | gives | costs |
|---|---|---|
| Keep it, and state the exception | The shards serve one host during that partition | A partition and one crash lose lists |
| Never go on alone | Every list is always on two hosts | A cluster of two stalls whenever one is down |
| **Go on alone only if at most one other node may be running** (04f3b44) | No list is lost in that partition, and clusters of one and two are as before | A last survivor among silent machines confirms nothing until one answers or they are forgotten. The first node of a stopped cluster may wait for a second |

The rule holds for every handover, so also for a takeover or a recovery: a node that is cut off keeps its cut and stages nothing. With one silent peer an owner still waits ten terms.

That rule still took a refused connection for a process that had ended, and counted nodes instead of hosts. [Its successor](bugs/lone-owner-loses-lists.md) looks only at the members' records.

## What went wrong on real processes

The first fault tests had one failure. With the owner killed and etcd paused, an append got `Unavailable` where the test expected `Unconfirmed`. The broken link had made the node re-check its copies, the check
held the session's turnstile while it waited for the dead shard, and the append queued behind it. The answer was legal, but the cause also put a background commit in front of every append after a change of host.
Background questions now take no pass, and their replies are dropped if an engine's request overlapped them.

## Asking about a shard that stays down

Among 400 machines, the last member of four stranded shards was seen fully busy. We suspected a timer that was due at once, or a retry without a pause. There was none: on five local nodes
without load it used under 1% of a core, whether the other two were killed, paused or cut off. But its load grew with the number of *other* hosts that had a request open there. A write is
never abandoned, and each such host asked the backups at every tick whether the shard had a new owner. By arithmetic, 390 hosts and four shards are 26,000 questions a second, on one core that also ran the tunnels.

Now a host asks at every tick for four terms, which covers a takeover, and then ever less often, down to once in four terms. Only a host that cannot hear etcd depends on the answer.

| 24 local nodes of a debug build, 22 of them retrying appends | the last member sends | of a core; a bystander |
|---|---|---|
| before the fault | 0.4 KB/s | 0.5%; 0.6% |
| asking at every tick | 88 to 90 KB/s | 2.0 to 2.6%; 1.0% |
| backing off | 5 to 8 KB/s | 1.4 to 2.1%; 1.2 to 1.5% |

The ranges are over killing, pausing and isolating, one run each on a busy machine. That this was all of the load at 400 is not proved.
