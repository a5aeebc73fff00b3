# The second round, in one page

It began at 771ca8f, where the slowest turns of `workday` waited about 10 s because idle sessions were evicted and recomputed. This page lists each key decision with its commits.
The linked pages have the numbers and the wrong guesses. [The last measurements](final-measurements.md) say where it ended.

## Built both ways

The losing side can be checked out at its commit.

| question | kept | lost | why |
|---|---|---|---|
| [When to write to disk](disk-tier.md#where-and-when-to-write) | behind every append, striped 3+1 (b01b9ac) | to the local drive, on eviction (f47f348) | a tail of 511 ms against 3,980 |
| [How wide a stripe](disk-tier.md#where-and-when-to-write) | 3+1 | 1+0, 3+0 and 4+1, which remain as settings | with three faults, 612 ms against 2,295 and 4,222. 4+1 is no quicker |
| [The allocator](slabs-or-extents.md) | extents, compacted (5e4e3ef) | slabs (a4f6504) | slabs copy a seventh of all that is written, where extents copy nothing |
| [Old chains on a full host](one-store.md#memory-that-is-always-full) | evict them at once (9d30693) | migrate them by age (68b5bca) | a tail of 195 ms against 1,695 |
| [Spare copies](spare-copies.md) | one standby, at a limited rate (663174f) | also the heads of large sessions on every host (496a2a3) | they cost traffic, and exist only in small clusters |
| [The code for bf16](fewer-bytes-for-the-tail.md#a-tighter-code) | eleven bits (6b77bbd) | twelve bits (25f8cc4) | a tenth off the tail, for 0.12 s more of a processor for each GB |
| [Where a moved session is read](fewer-bytes-for-the-tail.md#the-hosts-own-fragments) | from a peer's memory (4823a8d) | also from the host's own fragments (988bab3) | it gained less than runs vary, for up to a third more reading |
| [Processors for fetches](a-faster-fetch.md#a-budget-of-processors) | three eighths (26ade8c) | a quarter (86c6970), and seven eighths (771ca8f) | it fills 100 Gbit/s, and leaves the rest to engines |
| [Overload](shedding.md) | admit the largest sessions first, then shed (7441e40) | shedding alone (f7f80a4), and admission by arrival (dfd6405) | no failed turn, against hundreds or thousands |
| [When to repair fragments](losing-hosts-and-racks.md#when-to-repair) | after 5 s (8cb426f) | after 30 s (45fcecb) | with a second fault, 715 ms against 1,713 |

## Built one way

The other options were compared on paper.

| question | choice | commit |
|---|---|---|
| [Who owns memory](one-store.md) | one store of chunks, and one pure machine that grants, evicts and migrates | aa26a10 |
| [Conversations without sessions](chains.md) | chains, which are sessions named after their first key | aa26a10 |
| [Where a key's hint lives](keeping-keys-findable.md) | at the owner of the key's shard | 9a75b7c, 0ed42b0 |
| [The cache's files](cache-files.md) | segments whose holes are refilled | 8aa44d8 |
| [Stopping the whole cluster](saving-the-directory.md) | a checkpoint is a seal's answer, delivered late | b6091a9, ff0e561 |
| [Incarnations](living-without-a-clock.md) | from etcd's revision, and never from a clock | 05914ba |
| [Many hosts that want one context](relaying-contexts.md) | a chain in which each forwards verified blocks | 702f4e5, 8f004cc |
| [A shard without a quorum](turns-without-a-quorum.md) | one call in the client, which goes on by keys | 393743c |
| [Streaming](streaming.md) | one fetch, whose chunks wait in the node | c370e09 |
| [Hybrid models](hybrid-models.md) | a checkpoint is a short chain of its own | dadc93f |
| [Routers](routers.md) | a picker for Envoy, and KV events | 2cca5b1, 17c006b |
| [RDMA](rdma.md) | inside the stream, with TCP to fall back on at any byte | 897c86c |
| [Upgrades](upgrades.md) | each member's record gives its range of versions | c3f544c |
| [Certificates](revoking-certificates.md) | reloaded and revoked without a restart | 4c95e12 |

## What we got most wrong

- **Shedding does not cure overload.** A block that is stored again costs more than reading it would have. It took admission to stop turns failing.
- **Migration does not make one cache of many.** The fewer chains moved, the fewer blocks were missed.
- **Writing behind needs a throttle.** Engines append at the speed of memory, and chunks were evicted before their turn to be written.
- **One machine hides faults.** A repair that began too late, prompts just too small to be relayed, a `free` that a wrong clock undid, and an owner that went on alone all showed only on separate machines.
- **A workload that is not run gets slower unseen.** `hot` was [250 times slower](final-measurements.md#hot-had-become-250-times-slower) before the last measurements found it.
