# No node counted versions out of reach while the first shard was down

**How it showed.** Its three members died, among them both holders. `WeightsOutOfReach` did not fire.

**Found by.** An independent tester (a model).

**Cause.** Only that group counted, and no takeover can replace all of it.

**Fix.** The first owner that answers a ping counts too.

**Test.** `versions_are_counted_although_the_whole_group_of_the_first_shard_is_down`.

**Cost.** Each owner sends a ping for each scrape.
