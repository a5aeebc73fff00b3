# A session that the drives had evicted was never written again

**How it showed.** Full drives evicted an idle session that memory kept. It was then used, moved or pinned, and a clean stop lost all of it.

**Found by.** An independent tester (a model).

**Cause.** Holders tell nobody what they evict, and a node looked only for chunks that it had never seen on the drives.

**Fix.** A use or a pin has the holders asked, unless their reports show that they have lost nothing since the last look. What they lack is written from memory. They evict from the tail, so the question names only the new chunks and the last older one in each group.

**Test.** `sessions_that_the_drives_have_evicted_are_written_again_once_they_are_used`.

**Cost.** On full drives a session in use costs its holders one question in 5 s at most, off the turn's path. That pause doubles, up to ten minutes, while each look finds a lack.
