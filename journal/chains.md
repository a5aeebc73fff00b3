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

**Keys alone.** A hint of 16 bytes for each key names its chain. Sending hints to each key's shard would be 316 messages a second from each of Harbor's hosts, as many as all its turns need. So
the key index has 16 partitions, and a host sends 40 batches a second at most. The question for the next key also carries a few later keys of the same partition. Their answers lead straight to the
conversation's newest chain, without a walk through its ancestors.

**No `after`.** A node remembers where its last 512 resolves missed. A put that begins there follows that prefix, so engines that cannot say `after` still get chains.

## What has weakened

The two things that `TIERS.md` allows, and one consequence of chunks: blocks are evicted and replaced a chunk at a time, so storing a lost key again drops what followed it in its chain.

## Wrong guesses

- Links and hints were first swept at a pace set by the number of chains, 100 ms for each. `tensorkeel check` waited in vain for an empty directory. The cost is a message for each owner, and the pace now follows that.
- A chain whose home had died was judged soon after members changed. A node that took its shard over a moment later did not look for two and a half minutes. `check` found that too.
