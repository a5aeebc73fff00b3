# Weights without a record were never scrubbed

**How it showed.** After a restore, one flipped bit and the later loss of one host lost a version that the backup lacked.

**Found by** an independent tester (a model).

**Cause.** The repairer scrubbed only placement groups with a record.

**Fix.** It scrubs the others too, and mends them from any member.

**Test.** `files_without_a_record_are_scrubbed`.

**Cost.** They take their share of the scrubbing.
