# A prune deleted a version that a silent node had open

**How it showed.** A node was paused, and the version that its engine used was deleted.

**Found by.** An independent tester (a model).

**Cause.** A silent node was passed over.

**Fix.** A silent node keeps every version that existed when a prune first missed it, except those that it had released to an earlier prune. It is asked every second until it is back.

**Test.** `a_silent_node_keeps_the_versions_that_it_may_have_opened_and_no_others`. The story of a prune beside a dead host now has a prune miss that host first.

**Cost.** A host that is gone holds those versions until it expires or is forgotten.

**Left.** An engine that has copied its weights and released them holds no version. Nor does a node that released one to a prune, opened it afterwards and then fell silent.
