# A turnover of hosts defeats prunes

**How it showed.** While some host is always waiting to expire, prunes delete nothing old, and versions pile up.

**Found by.** An independent tester (a model).

**Cause.** A silent host's horizon spares every older version, and overlapping horizons release none.

**Fix.** None. dfc06f20 listed in etcd the silent hosts for which a spared version waits, and others had to remove that record before they opened it.
It was taken back. An independent tester (a model) showed that a repeated publish skipped that step, so that a prune deleted a version which a paused host had open. A healthy host also refused a spared version without etcd.

**Test.** `known_issues/turnover-defeats-prunes.py` is expected to fail.

**Cost.** None.

**Wrong guesses.** None.
