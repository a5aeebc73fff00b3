# A canary made a rollout withdraw too much

**How it showed.** `--keep-last 2` left all other nodes with one version.

**Found by** an independent tester (a model).

**Cause.** It counted the versions of all nodes together.

**Fix.** It counts each node's own.

**Test.** `a_canary_takes_no_place_among_the_versions_that_other_nodes_keep`.

**Cost.** A call for each node, in place of one.
