# No alert fired if only hosts without shards ran

**How it showed.** `WeightsOutOfReach` stayed silent with every holder down.

**Found by** an independent tester (a model).

**Cause.** Only members of shards counted versions.

**Fix.** If no owner runs, the first other member that does counts them.

**Test.** `a_host_without_shards_counts_versions_if_no_other_runs`.

**Cost.** A ping for each scrape of such a host.
