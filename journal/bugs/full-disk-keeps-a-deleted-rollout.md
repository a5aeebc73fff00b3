# A full disk kept a deleted rollout in memory

**How it showed.** The next version got `Full`.

**Found by** an independent tester (a model).

**Cause.** The memory was released only once `declared.json` had been rewritten.

**Fix.** It is released at once. The withdrawal and its repeats fail until the file is written.

**Test.** `a_full_disk_keeps_no_withdrawn_version_in_memory_and_confirms_no_withdrawal`.

**Cost.** None known.
