# An upload without files was never given up

**How it showed.** A publish that every disk had refused stayed listed for ever.

**Found by** an independent tester (a model).

**Cause.** Only nodes with its folder gave an upload up.

**Fix.** The first shard's owner gives up those that have no holder and are unchanged at two looks, `abandon_after` apart.

**Test.** `a_publish_that_every_disk_has_refused_is_given_up`.

**Cost.** One reading of the catalog for each `abandon_after`. It takes up to twice that time, and the count begins again with a new owner.
