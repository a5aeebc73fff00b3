# A prune deleted weights that an engine had copied

**How it showed.** An engine copied a version and released it. A prune deleted it, so the engine could not have restarted.

**Found by.** Not recorded.

**Cause.** A node knew only what was open or rolled out. A prune also relied on what a silent node had told an earlier one.

**Fix.** A Python process claims the version of each model that it has loaded last, for as long as it lives (`client::claims`). It tells each life of its node, on a connection that maps no memory. A `with` block that raises leaves the former claim. A program in Rust keeps a `Claims` of its own. Earlier answers [count for nothing](prune-misses-a-brief-return.md).

**Test.** `test_a_prune_spares_the_version_that_a_living_process_has_loaded_last` and `a_version_that_an_engine_has_copied_stays_through_its_nodes_restarts`.

**Cost.** One more socket for each process, and a local round trip for each load. An idle process keeps one old version on the disks.
