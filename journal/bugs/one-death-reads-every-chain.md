# One death has every chain read

**Symptom.** The work for one death grows with the cluster, although each host holds the same. With four chains and four sessions a host:

| beyond the idle work, in 45 s | 50 hosts | 500 hosts |
|---|---|---|
| bytes on streams | 1.3 MB | 8.0 MB |
| messages about fragments | 4,801 | 19,472 |
| commits | 392 | 3,992 |
| bytes written to drives | 0.3 MB | 0.3 MB |

These are from before marks and seats. Seats spare the deaths of hosts that own no shard.

**Found by** [`tensorkeel-simcluster scale`](../whole-node-simulator.md).

**Cause.** A shard's hints die with its owner. The directory knows only each chunk's first key, so nobody can tell which chunks have keys in that shard.
Every owner therefore reads a page for each chunk of each of its chains (`prefixes::disk_keys`). That explains the bytes. The cause of the commits, eight for each host, was not looked for.

**Fix, in part.** Hints are now [derived from the directory](../one-index.md), and no drive is read for them. Without repair, the bytes on streams still grow, from 36 kB at 18 hosts to 91 kB at 36. What those are was not traced.

**Test.** `an_owners_death_moves_no_more_bytes_in_a_larger_cluster`, which is expected to fail, and `the_hints_of_a_dead_owner_come_back_without_a_read_of_any_drive`.
