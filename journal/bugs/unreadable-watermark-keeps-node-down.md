# A bad sector under the watermark kept a node down

**How it showed.** The node ended with an I/O error that named no file, so its saved weights stayed out of reach.

**Found by.** An independent tester (a model).

**Cause.** Only a missing file or a wrong checksum counted as no watermark.

**Fix.** So does EIO. Other errors still stop the node, and name the file.

**Test.** `a_mark_on_a_bad_sector_counts_as_none`.

**Cost.** None.
