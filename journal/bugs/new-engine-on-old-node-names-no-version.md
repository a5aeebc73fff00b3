# A new engine on an old node named no version

**How it showed.** Against a node of protocol 8, connecting failed with "malformed frame".

**Found by.** An independent tester of the operator's tools.

**Cause.** An earlier fix added the cluster to the welcome. The client decoded all of that before it compared versions.

**Fix.** It looks at the version first.

**Test.** `a_node_whose_welcome_names_no_cluster_yet_is_refused_with_both_versions`.

**Cost.** None.
