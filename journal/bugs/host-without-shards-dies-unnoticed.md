# The death of a host without shards started no repair

**How it showed.** The fragments of a dead host that owned no shard were never made again, and the next death cost sessions.

**Found by.** The independent audit of racks, readiness, policies and the picker.

**Cause.** Silence was known only as `Topology::is_deposed`.

**Fix.** Holders ping the nearest members of their stripes each second. One that misses two pings is away.

**Test.** `the_fragments_of_a_dead_host_that_owned_no_shard_are_made_again`.

**Cost.** About ten pings a second for each holder.
