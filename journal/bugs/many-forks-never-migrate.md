# A prompt with many forks is evicted beside an empty host (open)

**How it shows.** On three hosts of 64 MiB, a prompt of 40 MiB had 300 forks that had appended nothing. Another session grew to 36 MiB there. The forks were left with 28 of 40 blocks, and one host stayed empty.
The parent had moved to the third host, and only a read there gave a fork all 40.

**Found by.** It was [an admitted fault](../admitted-faults.md). An independent tester (a model) showed it on real processes.

**Cause.** Sessions that share chunks move together, and [more than 256 all stay](fork-is-evicted-beside-empty-hosts.md).

**Test.** `known_issues/many-forks-never-migrate.py`, which is expected to fail. With 30 forks, none loses a block. No fix was tried.
