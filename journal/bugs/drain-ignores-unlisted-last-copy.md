# A drain called the only holders safe to stop

**Seen:** after a restore from a backup that named earlier hosts, both real holders were "drained" within 0.1 s. Stopping them lost the version.

**Found by.** The independent audit of saved weights.

**Cause:** the tally and its confirmation counted only placement groups whose records list the node.

**Fix:** both count every placement group of a saved version of which the disk has a blob. A surplus copy ceases to count when it is deleted, after two others have vouched for theirs.

**Tests:** `the_only_copy_of_a_version_keeps_its_node_from_being_drained_although_it_is_not_listed`.

**Cost:** a drain waits a few seconds for a surplus copy to go. A part of a version that is lost keeps its node from draining until the version is deleted or published again.
