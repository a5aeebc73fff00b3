# A host that had once served a tenant refused all its turns

**How it showed.** With the quota full of idle sessions on another host, every turn got `Full`.

**Found by.** An independent tester (a model).

**Cause.** Since ea343f48 a node reports for an hour after its last need, so an empty one lost the equal part of those that report nothing.

**Fix.** It keeps that part.

**Test.** `past_needs_do_not_cost_an_empty_node_its_equal_part`.

**Cost.** None.
