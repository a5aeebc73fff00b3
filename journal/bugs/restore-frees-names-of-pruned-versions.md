# A restore freed the names of pruned versions

**How it showed.** A version that was published and pruned since the backup took other contents, with every node back.

**Found by.** An independent tester (a model).

**Cause.** A node remembered only a model's latest record, which archived names have left.

**Fix.** A name that leaves that record is appended to `watermark.names` before the watermark is replaced. A restored store is told of those too.

**Test.** `a_name_that_every_record_had_archived_keeps_its_meaning_after_a_loss_of_etcd`.

**Cost.** About 100 bytes for each deleted version, in the data directory of each node that knew it.

**Wrong guesses.** That it was fixed when its script stopped showing it. The script never checked that the version was pruned, and passed when the prune spared it.
