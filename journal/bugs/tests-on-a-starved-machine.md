# Two tests that failed on a starved machine

Both failed once, in one run of all Rust tests beside eight other builds and test runs, at a load of 100 to 150 on 32 cores.

**Found by.** The project's own tests. Who ran them is not recorded.

**`policies::a_shard_with_all_the_appends_is_split_and_spread`** never saw three owners. No shard is split for under 100 requests a second, by design, so the test needs its writers to make more than that.
Confined to one core with 2, 6, 14 and 25 busy loops it passes. With 45 its writers make 100 appends a second, nothing is split, and it fails with the same words. The rate in the first failure was not recorded, so that cause is inferred.

The test was wrong, since it asserted its machine's speed. A third owner takes over 400 requests a second: two owners have half each, and one is relieved only at 100 above the mean of four.
Its 24 writers each wait for their last append, so that needs appends of under 60 ms. More load would not help where processors are what is short.
Its nodes now count each request 50 times, by a variable that only a build for tests reads. Its writers, limits and assertions are the same, and it passes beside the 45 busy loops.
The real thresholds have a test of their own, `a_shard_with_all_requests_is_spread_over_three_hosts_only_if_they_are_many`, which needs no clock.
The weight would hide an owner that counted too few requests, so `each_append_counts_once_in_the_load_of_its_shard` checks the count itself, in the simulator.

**`saves::catalog::eighteen_models_of_2000_shards_fit_several_times_over`** got no answer from etcd within 6 s. By itself the whole test takes one second. It sends up to 100 transactions at once to one member,
whose drive the builds shared. With etcd throttled to 10, 5 and 3% of a core it passes, and at 2% it fails with the same words. That etcd was so starved the first time is inferred.
Repeats of unanswered requests add to that: at 3% the test cost etcd 1.8 s of CPU instead of 0.9. But letting only 16 calls repeat gave 1.65 s, and still failed at 2%, so that change was not kept.

## A third

**`disks::a_new_watch_lists_what_is_only_on_disk_and_brings_nothing_into_memory`** got `Moved` in 3 of 157 runs that shared two cores with about 25 others.

**Found by.** An independent tester who repeated new tests.

Its 300 appends then last some seconds, and the `sessions` policy moves their session off the busy host. With pauses among the appends it failed so in 12 of 20 runs, and the log showed that decision.
The test was wrong, since a session may be moved at any time. It now turns that policy off, and passed 20 of 20 with those pauses. Its workload and assertions are the same.
The set-up that the tests of disks share says that no session moves, so it now turns that policy off for all of them.

**Cost.** None.
