# A write to the drives that had failed was never repeated

**How it showed.** What was appended while the drives hung for 9 s, or while a transient host was cut off for 3 s, was lost with its home however much later.

**Found by.** An independent tester (a model).

**Cause.** The writer gave a batch up after three attempts without a pause. Only a session's new home looked for unwritten chunks.

**Fix.** The node offers such a session's unconfirmed chunks again after 2 s, and then at least every 8 s while any holder is usable. A stop offers them at once.

**Test.** `what_is_appended_while_all_drives_fail_is_written_once_they_work`.

**Cost.** Each such session has a timer until its chunks are written or evicted. Every failed attempt adds to the count of unwritten bytes.
