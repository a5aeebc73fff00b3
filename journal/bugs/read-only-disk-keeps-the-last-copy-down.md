# A node did not start on a read-only disk

**How it showed.** A version's last copy was out of reach.

**Found by** an independent tester (a model).

**Cause.** The lock file was opened for writing.

**Fix.** On a read-only file system it is opened for reading, which locks as well.

**Test.** `a_holder_starts_on_a_read_only_disk_and_serves_the_last_copy`.

**Cost.** None known.
