# Overlapping backups destroyed the file

**How it showed.** Four pipelines each published and then backed up to one file. On a slow share it ended up damaged in 3 of 100 rounds. On a local disk, a healthy etcd was said to have gone backwards 5 times in 800.

**Found by.** An independent tester of the operator's tools.

**Cause.** All wrote one draft, and one went on writing after another had renamed it. And the slower compared what it had read from etcd with the faster one's file.

**Fix.** A backup holds a lock on `FILE.lock` from before it reads etcd until the file is in place. It waits up to five minutes for that.

**Test.** `backups_to_one_file_take_turns`.

**Cost.** The empty lock file stays.

**Limits.** On a file system without locks, each process only has a draft of its own. The false alarm is then still possible.
