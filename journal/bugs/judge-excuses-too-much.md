# The judge of `check` excused too much

**How it showed.** `check` passed while known bugs were there, and the judge accepted doctored records that it should have rejected.

**Found by.** The independent audit of known defects and the checkers' excuses.

| cause | fix | test in `doctored.rs` |
|---|---|---|
| A handover that had ended 1.5 s before an outage of etcd excused all of it | Its token must be seen no more than 0.1 s before the outage | `a_handover_that_ended_before_an_outage_of_etcd_excuses_no_fallback` |
| A refused move might have happened | It has not | `a_move_that_was_refused_has_not_happened` |
| A call might be 10 s late | One second, and the recorded stalls of the calling process | `a_call_is_late_only_by_as_long_as_its_caller_stood_still` |
| Any partition excused every miss | For a handle, it must divide the holders, the caller and the shard's group | `a_partition_excuses_a_handles_miss_only_if_it_divides_those_concerned` |
| So did any dead link | Only for its first 1.5 s, or while some host fails, or if it flaps | `a_miss_is_not_excused_by_a_link_that_has_a_way_around_nor_by_a_node_that_hangs` |
| A node's own stall excused misses | Only if its control thread waited for a processor for a quarter of it, or the caller stood still too | the same |

**Still excused.** A partition excuses a miss by keys, since the record does not say who held those. A node's own stall still excuses a fallback: in an emulated guest, a processor that the host withholds looks like one that is busy.

**Cost.** Records have three new kinds of fault: `flapping_links`, `hang` and `caller_stall`.

**What that broke.** The check pauses a node to copy its disk, for over a second with cache disks. That was recorded as a hang, and so would have excused no miss. It is a stall again.
Records of `--disks=large --seed=2` had four or five such hangs each. No test shows this, since it depends on how long a copy takes.
