# A tenant with idle blocks on another host gets `Full` for ever

**How it showed.** A turn that rewound a session of 12 MiB was refused under a quota of 32, of which 16 were idle elsewhere. So was one large append.

**Found by.** An independent tester (a model).

**Cause.** The decision to truncate first went by the whole quota. But a share grew only in proportion to demand, and other nodes gave way only to what had been stored.

**Fix.** A turn truncates first if old and new do not fit beside what other nodes hold, and only once its share has room for the result. A refused call reports the least share that it needs, and gets that for a minute, if the quota is as large.

**Test.** `a_rewind_within_a_tenants_quota_cuts_first_and_costs_another_host_nothing` and `a_large_append_gets_its_room_from_idle_blocks_on_another_host` in `crates/simcluster/tests/stories/shares.rs`.

**Cost.** The first attempt may still get `Full`. The total exceeds the quota until the idle nodes have evicted.

**Wrong guesses.** That the turn could cut at once. Its share was still too small, so it ended `Unconfirmed`.
