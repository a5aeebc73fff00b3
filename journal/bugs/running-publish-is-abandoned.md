# A running publish was abandoned

**How it showed.** With a short `abandon_after`, a publish that was still sending failed with `Conflict`.

**Found by.** An independent tester (a model).

**Cause.** Only a finished placement group counted as progress, and one shard may take longer.

**Fix.** The publishing node rewrites the upload's record four times in each `abandon_after`, and at least every 30 s. Its revision is part of the `Shipment`, by which both the holders and the sweep for uploads without holders go.

**Test.** `a_publish_that_is_still_sending_is_not_abandoned`. The script no longer showed the bug.

**Cost.** One small write to etcd every 30 s for each writer of a publish that takes so long.

**Wrong guesses.** That only holders give an upload up. A first try changed them alone, and the sweep still did. Giving saved uploads a revision too broke the verdicts on lost versions, which compare two readings.
