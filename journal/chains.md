# Conversations without names

**The problem.** At 771ca8f each block that was put was a chunk of its own, with a replicated record that named its holders. `turns --by-keys` had a tail of 592 ms where sessions had 17.
`workday --by-keys` lost leases 48 times with no fault, since a context of 8,000 keys was 8,000 pins, rankings and records on the control thread. A block cost 1,317 B. And everything built
for sessions (moves, standbys, drains, and next the disks) had to be built again for keys.

## Options

| | a turn at home | a change of host | the directory knows | what else has to be built |
|---|---|---|---|---|
| a record for each block (771ca8f) | a commit in each shard | a commit for each block | every holder | its own eviction, overflow and drain |
| a record for each put, with its holders | one lookup, one commit | a commit for each earlier put: 42 at Harbor, hundreds on `workday` | every holder | the same, and disks |
| hints only, no record | one lookup | a hint added and removed for each key | nothing | the same. And no first version wins through a failover |
| **a session without a name** | one lookup, two commits | one read and one open | the list, and a link for each put | nothing |

Only the first and the last were built. The others fail on paper: the second costs more than twice Harbor's commits, and the third weakens a promise that may not weaken.

## The design

A put that follows a chain's end is an append to it. A chain is a session whose name is its first key, so moves, migration, standbys, drains, quotas, disks and the saved directory serve it unchanged.

**Who wins a key.** The order in a chain's log decides between two puts that both know the chain. It cannot decide against one whose `after` is wrong or unknown. So each put first claims a *link*
in the shard of its first key; a new chain is its own link. A link names a chain and an epoch, never a node, so it does not change when the conversation moves. A rival that finds a link
without blocks waits 100 ms, opens the chain, which fences the append, and only then removes the link.

**Rewinds.** In `workday` 6% of turns rewind: over half of those by one block, and a tenth by nine tenths of the context. A new chain for each rewind would make a conversation a list of
chains, each to be found and opened. Truncating would lose a branch that another conversation may be on. So a chain only grows: a short rewind appends, and leaves a dead chunk in the list.
Once more than a fifth of a chain would be dead, the put begins a new chain that inherits the live chunks, as a fork does. The same rule makes the conversations on one prompt separate
after the first few, with no notion of a prompt.

**Finding.** Each listed chunk carries eight bytes of its first key, so a reader sees from the list alone which chunks its keys need, wherever the bytes are. Locally, an index of eight bytes a key leads
to resident chunks, and a resolve costs a lookup for each chunk and a comparison for each key.

**Keys alone.** A hint of 16 bytes for each key names its chain. The owner of the key's shard keeps it: see [below](#where-hints-are-kept). When more than a fifth of a query is absent, a few later keys are
looked up too. Their hints lead straight to the conversation's newest chain, without a walk through its ancestors.

**No `after`.** A node remembers where its last 512 resolves missed. A put that begins there follows that prefix, so engines that cannot say `after` still get chains.

## Where hints are kept

**The problem.** `harbor --by-keys` collapsed with its 400 nodes on one quiet machine of 32 cores: the nodes took 29 cores, with 15,564 takeovers and 280,214 failed turns. With sessions they take 11 cores.
On 25 hosts it worked, at 2.0 to 2.1 times the processor time of sessions and 269 B a block. The key index then had 16 partitions, each kept by one node. Shards are dealt to the hosts in turn, so at 400 hosts those
were only four nodes, each with 15 million hints and 4,000 questions a second. When one lost its lease, every host said a quarter of its hints again.

| | questions in a turn at home | messages with hints a second, at Harbor | hints on one node | a takeover loses |
|---|---|---|---|---|
| 16 partitions (built first) | two | 16,000 | 15 million, on four nodes | nothing, or a quarter |
| straight to each key's owner (on paper) | one | 126,000 | 150,000 | a 400th |
| **to the owner, through four forwarders** | one | 4,000 and 2,000, and 3,000 to confirm them | 150,000 | a 400th |

The messages are counted from the code. A turn at home now wakes a node twelve times where it took fifteen. With a session it takes six. The other six are the lookup of the first absent key and the commit of the link,
and each keeps a promise: that a key is found as soon as its put returns, and that the first version wins.

- **A lost forwarder** first made every host say its quarter of all hints again. On a starved machine, with 37 takeovers, inserting hints was then the largest item in the profile. Now a writer keeps its last few seconds of batches.
- **A lost owner** makes every host look through its keys. That is paced, and rounds rest four times as long as they took.
- **Hints lie in short sorted lists**, under 20 B each at 150,000. The hash tables took 30 B at that size.
- **Rivals on one host wait for each other.** No conversation of `harbor` has two turns within 0.1 s, but 18% of turns follow within a second. Once turns are that slow, the later one misses the earlier one's keys and puts them too.
  It then polled the directory and fenced its rival, and so added to the overload. That was found by reading, after slow turns in starved runs had spent 10 to 12 s in `put`.

These are single runs of `harbor --hosts 25 --by-keys`, built without LTO, on a machine of 32 cores with a load of 65 to 170. So they say little about waits.

| | cores | B a block | MB sent | `tail_ms` | missed blocks | takeovers |
|---|---|---|---|---|---|---|
| partitions | 1.65 | 277 | 363 | 407 | 0 | 0 |
| partitions, starved | 1.93 | 302 | 903 | 4,302 | 28,538 | 171 |
| at the owners | 1.53 | 239 | 276 | 134 | 0 | 0 |
| at the owners, starved | 1.26 | 256 | 288 | 3,326 | 7,553 | 0 |
| sessions, for comparison | 0.71 | 160 | 236 | 878 | 0 | 0 |

**400 hosts have not been measured since.** A turn by keys still costs about twice a session's, so those nodes would take some 22 of the machine's 32 cores, and the replayer five.
In a profile of the partitions, the kernel had two fifths of the difference from sessions. Decoding and comparing the 900 keys of a request had about a fifth, and nothing else stood out.

At 400 hosts on one quiet machine it is **still not enough**: with hints at their owners (16de187), set-up failed on a shard that did not answer. That was one run, with no profile.
By the figures at 25 hosts, nodes and replayer need about 27 of its 32 cores in the timed part, and set-up is unpaced. It has not run on separate machines.

### Where a turn's time goes

A later look, with call graphs, found nothing to cut. On 25 hosts of a busy machine:

| | cores | wake-ups a turn | B a block |
|---|---|---|---|
| by keys | 1.11 | 13.6 | 245 |
| with sessions | 0.70 | 8.7 | 160 |

So a wake-up costs about 80 µs either way, and half of that is the kernel's. Decoding the keys is 1.3% of a node, comparing them 2.6%, and keeping hints 1%.
Only fewer round trips would help. Claiming the link with the lookup would save two wake-ups, but a rival would then wait for, and fence, a host that is still computing. It was not built.

| on 8 cores | runs | cores | B a block | `tail_ms` | misses and takeovers |
|---|---|---|---|---|---|
| 100 hosts | 7 | 3.9 to 4.5 | 237 to 240 | 10, 24, 33, 44, 121, 133, 161 | 0 |
| 400 hosts at a quarter of the load | 2 | 6.3 | 203 | 318, 653 | 0 |

In the two slowest runs of 100 hosts the replayer itself was up to 0.2 s late. The set-up of 60 million blocks succeeded both times. By these figures 400 hosts should need 16 to 18 cores. They took more:

| 400 hosts on 32 cores, seeds 1 to 3 | cores | B a block | `tail_ms` | missed blocks |
|---|---|---|---|---|
| four forwarders | 22.1, -, 22.8 | 258 | 5,666, no end in 100 s, 1,410 | 78,247, -, 1,391 |
| more of them for large batches, which is not merged | 21.8, 22.0, 22.5 | 258 to 259 | 4,557, 2,901, 705 | 105,584, 27,664, 0 |

No run that ended had a takeover or a failed turn. The replayer took 3.4 cores, and in each run the virtual cores waited 108 to 297 s in all for real ones. So the machine was full, and **the goal is missed**.

## What has weakened

The two things that were planned: a key asked for alone may be missed for a second after its put, and only puts that begin at the same key agree on a version.
Two more were not. A key asked for alone is also missed for a moment when its shard changes hands, and for good if its hint is lost while its chunk is only on disk. Both have [since been mended](keeping-keys-findable.md).

## Wrong guesses

- Keys at equal distances were thought to have different owners. The four forwarders were at first one node too. A test that paused it showed that, and only then was the same seen of the 16 partitions.
- Links and hints were first swept at a pace set by the number of chains, 100 ms for each. `tensorkeel check` waited in vain for an empty directory. The cost is a message for each owner, and the pace now follows that.
- A chain whose home had died was judged soon after members changed. A node that took its shard over a moment later did not look for two and a half minutes. `check` found that too.
