# Nodes without usable drives kept no second copy

**How it showed.** No host could write to its `cache_dirs`. All were ready, and a session was lost with its home.

**Found by.** The independent audit of security.

**Cause.** `cache_disk` turned standby copies off, whether or not a drive opened.

**Fix.** A node that has opened no drive offers and accepts standby copies, unless `spare_copies` is `never`. It stays ready, since it
serves, and reports its drives as failed. Drives that fail after the start are
[another bug](drives-fail-without-standby.md).

**Test.** `nodes_whose_drives_cannot_be_opened_keep_standby_copies_instead`.

**Cost.** The traffic of standby copies, on such nodes only.
