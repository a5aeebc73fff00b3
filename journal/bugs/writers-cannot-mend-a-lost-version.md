# Writers that divided the files anew could not save a lost version

**How it showed.** One writer was told that a file had changed which it never had, and the version stayed lost.

**Found by.** An independent tester (a model).

**Cause.** A recorded placement group fell to the writer of its first shard alone.

**Fix.** Every writer with a shard of a group that is short gives it to the same holder. The last one gets the receipt.

**Test.** `writers_save_a_lost_version_however_they_divide_its_files`.

**Cost.** None.
