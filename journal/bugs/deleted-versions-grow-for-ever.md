# Deleted versions grow for ever (open)

**How it shows.** Each version that is published and deleted leaves two keys in etcd, so a training loop grows it without a bound.
A backup reads all keys in one request of at most 256 MiB, which about a million versions would exceed. That was not tried.

**Found by.** It was [an admitted fault](../admitted-faults.md).

**Cause.** A deleted version's name is kept, so that it is never given other contents.

**Test.** `known_issues/deleted-versions-grow-for-ever.py`, which is expected to fail.
`known_issues/names-of-deleted-versions-fill-data-dirs.py` shows the same growth in each node's `watermark.names`, which is only appended to, and read whole at each start.
