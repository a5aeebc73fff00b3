# A put in flight outlasts a drop

**How it shows.** An engine begins its puts while its host is cut off for 0.2 s, and is killed. The link is mended, and a drop of the namespace succeeds and names no host. Every host then serves the puts.

**Found by.** Its author, by reading. A try on real processes then showed it.

**Cause.** A drop is no fence, so a write that a node still retries lands after it.

**Fixed** by [plain puts](../plain-puts.md): before it lists anything, a drop has every node wait for its puts. It names those that do not answer.

**Test.** The story `a_drop_waits_for_the_puts_that_a_host_still_has_under_way`.

## An acknowledged put came back

**How it showed.** A put's first try meets a silent shard, and its second is acknowledged in another. A drop frees that chain while the put's host is cut off. The first try then arrives and lands, and once the host is back every host serves the blocks.

**Found by.** Reading, and then a story, in 6 seeds of 6. It needs a partition that no helper gets across, and a request that stays on its way throughout the drop.
Cuts alone did not show it in 274 runs with random times, probably because a new connection usually replaces the one that has the request. A link that is 9 s late does.

**Cause.** Waiting covers only the hosts that answer. `Command::Fence`, which precedes each listing, refused only chains that inherit.

| option | verdict |
|---|---|
| The tenants' fence, `Command::Erase` | A drop would need etcd, and a rule for each dropped namespace |
| The host frees a chain that lands after its put has gone on | It is served until then, and another put may have relied on it |
| **Every new chain names a stamp that its node has heard from that shard, and a later fence refuses it** | Chosen. A put that still runs tries again, and one that has ended does not |

**Cost.** After a listing, which `tensorkeel sessions` makes too, a host's next new chain in each shard takes a second commit. A chain that inherits takes one fewer than before, since it no longer asks for its stamp.

**Test.** The story `the_first_try_of_an_acknowledged_put_does_not_bring_it_back_after_a_drop`.

**What stays.** A call that has not been acknowledged when the drop begins may take effect after it, as a write during the drop does. That is a put that still runs on a host which the drop names, or by reading, a fork.
